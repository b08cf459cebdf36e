# Testing the runtime, the launcher and the readers, and the second fixes after 0.3.0

Three models tested 2afb4c4 for about 55 minutes each. For the first 35 of those they could mostly only read, since the gate was running.
They found 18 bugs that were not listed, about 6.5 an hour for each tester. Three were regressions of the first fixes. None lost saved data.
Each has a page in [bugs/](../bugs), or a paragraph in the page of the fix that caused it.

## The runtime and the C API across hosts: 5 finds

About 220 runs on one to four hosts, with pauses, cuts, loss, deaths and faults of collectors. The nodes' own logs were held against the promises.
Causes under 20 ms were not judged, since the cores were crowded.

Leads:
- When a host's address was removed for 3 s, a message within that host was charged to its sender. Seen once.
- `top --by link` names a host for a few milliseconds of jitter, and faults on two hosts can convict a third.
- With `--hosts`, if a host's only node exits with 0 in mid-run, its launcher exits with 0, and the others say that it "is gone, with the launcher".
- A reader in another network namespace reads a one-machine run's barriers as `unknown` in `status`.
- Only read: on the C API, once profiling has ended and the launchers' link is lost, a host that ends well makes the others end their healthy nodes.

Not tried: real Slurm, faults of disks, cuts of over 7 s.

## The probe and the launcher: 4 finds

Held: six losses of power, four nodes lost under Slurm, about 180 faults under MPICH, and starved agents. Five MPICH jobs on crowded cores failed the checks of causes, which was not traced.

Leads:
- `check_program` ignores a colon at the end of `PATH`. `ulimit -f 0` kills the launcher. A child of `_Fork()` that calls `exit()` makes a healthy run read `failed`.

Not tried: a requeue after a node's loss, `proctrack/cgroup`, Intel MPI under faults, a loss of power with standing collectors.

## The readers and the viewer: 9 finds

Held: commands and HTTP agreed on coupled runs, on 4,096 simulated nodes and on all stored fixtures. About 400 pages had no script error.
On 4,096 made-up ranks and 100,000 steps, each of twelve routes took 3 s or less, and the server stayed under 135 MB.

Leads:
- `watch` and `runs --run PATTERN` refuse `--component`, and `export --by rank --component` keeps all ranks.
- A pending step's advice leaves out `--run` and `--component`.
- In a live hang, the last finished marked step reads `pending` until the job ends.
- The viewer's comparison carries a zoomed range to the other run, which is an error between the jobs of a chain.

## The fixes

Three more models then tested the fixes, for 15 to 20 minutes each. With one more from the launcher's tester, they found 20 regressions:
seven in hangs, links and tools, nine in causes and steps, and four in how jobs start and end. One fix was undone, and the rest were mended.
The mends had no tester of their own, and nor did the fixes of the viewer's links and of a coupled job's early delays.

So about one fix in six broke something that had worked. Most of those fixes were new rules of thumb, whose simulated tests had only the case that they were written for.
Two passed their unit tests and failed on real ranks. The testers also pointed out that many tests on real processes gave way to simulated ones, which run none of the probe.

Leads:
- A communicator that is named during another host's outage saves nothing for up to 30 s.
- An agent that is killed for lack of memory is started again for ever, and a keeper has no standby while it waits to do so.
- One always slow rank in a row of two was charged 199 to 394 ms of a true 500.
- With two collectors away, `runs --json` gives a bare `selector` that `--run` then refuses.
- Of 27 new storms of faults, 21 passed. Two of the others lost all of a host's helpers, one shifted doubted step numbers, and three disputed one cause on a crowded machine.

## What the whole gate then found

- The archive did not build, for two names that its older headers lack, and the linter refused two lines of a test.
- The preloaded library needed the loader, since a guarded static had linked the C++ runtime into it.
- Three schedules failed, because a program that gave up after a cut had a healthy node named. See [later-failure-put-on-earlier-node](../bugs/later-failure-put-on-earlier-node.md).
- The agent's instructions for a solver's generation had grown from 1,801 at 535f446 to 1,935. No function has over 15 of the 134: they are the walks for brief delays that recur, and the looks at peers.
  That is what those fixes cost, so the test's limit went from 1,850 to 2,000.
- `Roll.AnAbsentRankStopsAllAndFewSaySo` failed once, beside a build. On one core it failed every time: tens of its 1,200 ranks time out, and stop like the others without having read the verdict.
  It now lets those differ in whom they miss. All must still stop. Another model checked that, and asked for the case of four ranks beside it, in which none may time out.
- The hung OpenMP program of `test_mpi_hangs.py` had a race reported under ThreadSanitizer, which does not see the OpenMP runtime's barriers. It is now built plain.
- The page showed an error in place of unknown figures with two of three collectors dead, because the new doubt about a run's bare name came first.
  With three, no answer about a step outlives two collectors, so the doubt now needs more than three.
- Plain programs that link the AddressSanitizer build of `liblastin-regions` crashed at their start. It had the cause of the second item: the loader came before the sanitizer in the search order, and the sanitizer looks for it behind itself.
- Four cases of `test_mpi_causes.py::test_c` failed while a build of 24 jobs ran beside them: three had too many void trials, and one had 3 wrong answers in 520. They passed without the build. The three answers were not examined.
