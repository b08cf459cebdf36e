# Older reports that have no test

A model went through the reports of bugs that had been seen without a script, or only read in the journal and the code. Those that it reproduced have a file in [bugs/](../bugs),
and a test that is expected to fail. The rest are here. "Not run" means that the verdict rests on the manual and the code. All real runs had three cores of a busy machine.

| Report | Verdict | Why, or what was tried |
| --- | --- | --- |
| All copies under `--store` share one file system. | A limit | lastin is given one folder, and the manual says so. Standing collectors have disks of their own. Not run. |
| Replicas that differ but end alike are compared only by `verify`. | No trigger known | A log would need two authors that send different bytes, and no way to get those is known. Not run. |
| From a login node, a wholly killed job stays `silent`, and `delete` gives status 3. | No bug | That is the promised answer without proof of death. Not run. |
| A damaged entry that was never saved can give status 3 for good. | No bug | It cannot be told from a saved one whose other copy was lost. The store's simulator covers it. |
| A failed run's cut-off barriers need `recover`, and so may a healthy run with very many communicators. | A limit | Seen once: with 65,000 communicators, 11,536 generations were left in a file, which lastin named. That is what the guarantees say. Its words "too few collectors answered" mislead, since all ran. |
| At 15 million collectives a second, two thirds are dropped. | A limit | Ranks must never wait, and the drops have their reason. `test_what_outruns_the_agent_is_dropped_with_that_reason` holds that. |
| An agent's pause of 4 s dropped generations, and guessed steps then have estimated numbers. | A limit | Both say so, as the manual promises. Not run. |
| A kill and a pause moved marked steps to `lastin_step`. Early drops made the guess pick a temporary communicator. | Not tried | The reports give no timing. `early-outage-picks-wrong-loop` has a test of the second kind. |
| Guessed steps are far too few for a model without a collective in each step, and a run that is killed early has none. | A limit | The answers carry a doubt, and marks or `--step-at` settle it. Guesses that are wrong with no doubt have tests. Not run. |
| `--step-at` on a halo stops above 30,000 calls a second. | A limit | It gives status 3. `step-at-halo-gives-up-the-wait` has a test of giving up too soon. |
| A first step's output, or a delay spread over many runs, is mostly unexplained. | A missing ability | It is reported as `unexplained_ns`, and nobody is blamed. Not run. |
| A lone server's first two runs are charged. | Not reproduced | A server that needed 300 ms for each of six batches was charged only the four waits that it did cause, of 190 ms each. |
| One delay in 100 behind MPICH's full send queue reads `unknown`. | Not reproduced | A receiver was 35 ms late behind 1,500 messages. All 42 delays named it, half of them with a hog on its core. That is too few for such a rate. It has since shown: `lost-cores-hide-a-full-queues-delay`. |
| Backing off between polls counts as work, and shorter work between polls reads `unknown`. | A limit | Both write the same entries, and a region settles it. `tests/agent/poll_run_test.cpp` holds the rule. |
| An OpenMP worker's delay of 3 ms goes to its master. | A limit | It is too short for a sample, and goes to the enclosing op of the right rank. Not run. |
| A slow rank in a solver is charged too little, above all between hosts. | Has a test | A rank that cost 190 ms was charged 18 on one host, and 0.8 as two. `slow-rank-in-solver-reads-as-waiting` holds that kind, but only on one host. |
| There is no culprit for cores lost alike, shared windows, threads past 32, or a delay's second generation. Spawned ranks are not recorded. | Missing abilities | The manual lists each, and nobody is blamed. Not run. |
| Idle servers look hung, and endless calls that succeed are no hang. | A limit | The first answer says that the part may only be idle. The second job cannot be told from one that works. Not run. |
| `status` once took 38 s during a cut. | Not reproduced | With one of three hosts wholly cut off, 36 calls from it, another and a login host took 56 ms at most. |
| No link is named inside collectives, or in waits for over 64 messages. | A missing ability | The cause is `unknown`, as promised. Not run. |
| A healthy pair was charged after another host's throttle had ended. | Not reproduced | In one job, a ring of four hosts had a throttle for 100 of 500 steps. Only the slow host's two links had rows. |
| MPI-IO, mapped files, `close` and `rename` name no file. | A missing ability | The manual says so. Not run. |
| Unlike stretches of the runtime's own threads share a typical time. | Not tried | The case of a halo that releases an op has a test. |
| In bursts, ordinary generations get no chain, and small causes read `unknown`. | A limit | The records say so, and `tests/sim/burst_test.cpp` holds that. |
| The guess stops at `kMostGuessEffort` and `kMostLaterLoops`, and the runtime's checks at `kMostTakenRuns`, `kMaxSeries` and `kMaxRoots`. | Not tried | [bounds/](../bounds) says what each does. Two other bounds have tests. |
| Gains look at only 16 rivals. | Not the cause | Gains were as far off with 8 rivals as with 20: `close-rivals-leave-a-large-gain`. |
| After stops of a whole run, a healthy node had 2.1 s of standing excess. | Not reproduced | In twelve simulated runs with three to six stops of 2 s, no node had over 70 ms. Shorter stops showed `short-stop-of-all-blames-a-node`. MPI was not tried. |
| `top` printed "up to -1.5 ms". | Not reproduced | No ranking of 879 random simulated programs had a negative figure. MPI was not tried. |
| After a long set-up, a later delay had no gain. | Not reproduced | In simulated runs with 3 to 20 s of set-up on one node, two or all, a delay of 300 ms gained 300. MPI was not tried. |
| A host's row gave +3.5 ms a run for one rank's 2.0. | Not reproduced | In nine simulated runs, a host's and an op's mean run was the node's own. Its steps were wrong: `row-puts-standing-excess-in-few-steps`. |
| "At its worst" can open a step that was quicker than usual. | No bug | It is the step in which that cause was largest, which need not be slow. A row of standing excess has no link. |
| The download by rank for steps 60 to 140 holds 1 to 200. | No bug | A range keeps the windows that it touches, and each row gives its own steps. Not run. |
| An always slow rank's cell in the heat map leads to no cause. | No bug | No single step has one. The page says so, and leads to "Where the time went". |
