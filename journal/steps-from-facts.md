# Steps are worked out from saved facts

## The problem

The first agent guessed one barrier early in a run, cut [steps](steps.md) from it for good, and threw the marks away. It saw only barriers whose
root was on its host. So a coupler alone on that host meant no steps, a step with no collective was dropped, and each change of communicator began
another log, up to nine. About 35 of the files in [bugs/](bugs) are repairs of that one design. It also held up to 24 MB of generations, which an
agent that starts again would not have.

## What is saved

**Marks.** Three ways were weighed by reading, and the last was built.

| | For | Against |
| --- | --- | --- |
| Every host saves its marks | No merging in the job | 128 hosts and 864,000 steps make about 900 MB. Nobody knows from which rank to walk a step with no collective. |
| Marks ride on each communicator's rows, and are saved in its batches | The tree merges them, and components stay apart | Steps with no collective need a second mechanism. A reader must choose a barrier for each step, and on a live run cannot know whether an idle one has a generation on its way. |
| The first agent merges the hosts' reports, and saves the last rank's own generations | One mechanism. The reader chooses nothing, and no clocks are compared. | It must tell which ranks count together, and when one has ceased to mark. It still gets a message from each host in each turn. |

A step that no communicator covers is a row of an ordinary `ColumnRecorder`, so it has walks, path totals and a profile with no more code. Making the
mark a call site would have made that walk simpler, but ranks that mark would then have had other ops than ranks that do not.

**Counts of calls** are for stated ranges of generations, not running sums, so a lost piece or a new agent costs only the reading of that range. Counts
inside each batch lost: a batch that lacks the call gives a search no direction.

**Other calls** are timed on one rank of each part, within a budget. Timing them on all ranks would give the step in which a delay began, and not the one
in which it arrived, but the agent would then read every entry of every rank.

## Why numbers and answers never change

The guess needs to know that its stretch is complete, and an idle barrier never says so. Watermarks from every agent were the first idea. But the log of
facts already has one order, so the stretch is whatever its first pieces have counted. The guess is then a function of a prefix, and need not be written to a store
that may be read-only.

The usual step was a running sample, which depends on the whole past. Now each block of steps learns it afresh from up to 64 steps before it.

A run whose logs were not closed gets no guess from its end, since `recover` may bring more. Asking the launcher whether a file waits was weighed, but a file is left only if the
collectors are down, and then its note is lost too.

## Marks after a long set-up

A set-up loop of over 5 s used to keep the name `step` against the marks that followed it. Real models set up for minutes.

| Option | Outcome |
| --- | --- |
| Later marks win | It renumbers what a live reader has seen. |
| No guess for a program that refers to `lastin_step` | One whose marks are switched off has no live steps. |
| Such a program's guess has a name of its own, as `step@main:12` | Chosen. It is the default until a mark comes. The price is that, with marks switched off, the word `step` works only once the run is over. |

If such a run is killed, and its first marks lie in a file for `recover`, `step` does change. Waiting for closed logs would take the word from every killed run with its marks off.

## Marks in an outage

The first agent took 2 s of silence to mean that a rank had ceased to mark. A host that was away looked the same, so steps were saved without its ranks. A beat from each host would
cost every healthy job, so the first agent asks: once when marks begin on only some ranks, and then only when ranks are missing. A host's first report after lost marks says so, and the steps before it read `dropped`.

Guessed steps were off by one in two ways. A killed agent lost the first piece of counts, and the guess began at the second, in silence: one simulated outage in 24 showed it.
And the estimate across unseen generations rounded a length, where it must count from the last turn.

## Rows of a grid

Rows were joined into one component if their critical paths kept crossing. But paths have totals only after a first window, and only with many generations. The agent already reads each call of a part's lowest rank,
so it now notes each doubling of that rank's messages with another part. One in the middle half of the loop joins them. Rows that exchange nothing are an ensemble, for all that the calls tell.

## Speed

[benchmarks.md](../docs/benchmarks.md) has the times. At first a quarter of the time of making an index went to the medians of the usual step, which were worked out after each of a block's first
64 steps. Now that is done three times.

A first version kept only summaries in the cache. Rankings and overviews also read the ends of many ranges, and each end cost a block of 800,000 generations. So blocks
are kept too, where a step has 32 generations or more.

Twelve readers that began together took 65 s on 4 cores, since each made the whole index. Taking turns, they take 7.5 s.

## What is left

- Where only the pauses between solves tell the steps, no count finds a step, so the first command reads the run from its start. The cache keeps the state of the cut at the end of each counted range.
- Calls that an agent never saw are not counted. Each rank has its own totals, which would make the count exact, but they are not written at one moment with its arrivals.
- Nothing is recorded between a rank's last MPI call and `MPI_Finalize`, so a delay there is in no step.
