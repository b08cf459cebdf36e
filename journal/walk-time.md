# How long a walk between agents may take

## The problem

The schedule `mpi_cuts` failed under ThreadSanitizer on a crowded machine. Generations 4 and 5 of `side`, a communicator that is used in
every tenth step, were dropped when the agents lost contact. They had triggered over a second before. A generation gets that reason only
if its walk is still under way, so those two walks had lasted over a second, while every walk of `world` from the same time was back.

That run's history was not kept. With a log line at each walk's start and end, in about twenty such jobs on three to five crowded cores, a walk of
`side` took 30 to 40 exchanges in a row where one of `world` took 3. Outside a cut none took over 0.4 s, so the failure itself was not seen again.
But two things made a walk's time grow with its path, and the simulator shows each:

| Case in `tests/agent/walk_test.cpp` | From trigger to hand-over | Now |
| --- | --- | --- |
| Agents hold walks back while a name is granted or a new op has no baseline, up to 0.3 s. They did so anew at each hop. | 1.9 s | Under 0.7 s |
| 1,000 other generations on the path, and 5 ms for each message | 5.1 s | Under 0.7 s |

The first fits the failure best: the op before `side`'s sum is the last to get its baseline, at about its seventh generation.

## Wrong guesses

- Reading symbols. No agent's turn or walk took over 62 ms in those jobs.
- A walk that goes round in circles where clocks are unsure. `Followed` rules that out among three ranks.

## Options

| Option | Why not, or why |
| --- | --- |
| End the walk at the first generation of another barrier, and name that record | Not built. A delay further back would be no cause of the rare generation, and nothing bounds a long chain of halos. |
| Cut the path at the other barrier's triggers, and walk the pieces side by side | Not built. It needs paths that can be joined, and again does nothing for halos. |
| Stop following waits at an age since the trigger | Not built. After a cut of 3 s every waiting walk is old, and all would lose their causes. |
| Count the time spent waiting for answers, 50 ms at most for each, and grow choosy past 0.2 s | Chosen. A cut costs a walk only one answer's worth. A delay is still found, since it shows as one long wait on each rank that it reaches. |

The older bound, on effort, allows 29,000 exchanges, and never passes over 0.5 ms of waiting. It still limits the cost in CPU time.

For the hold, a walk that comes from another agent goes on at once if its trigger is over 0.2 s old. Never holding such walks was
set aside: at a run's start they would cross other communicators before those have names.

Each change mends its own row of the table.
