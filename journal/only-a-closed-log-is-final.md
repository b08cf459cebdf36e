# Only a closed log is final

**Problem.** Steps are worked out when they are read. Nine places took a run for whole once its launcher had left a note, but `lastin recover` can bring more until the writers have closed their logs. Testers showed five ways in which a saved step then changed. Yet a job that is killed outright never closes, and its user still wants its steps.

**Options.**

| | Outcome |
| --- | --- |
| Ask for `closed` in all nine places | A killed job loses for good its first seven marked steps, a minute of a small component or of a loop that moved, and all steps of a halo that no collective follows. |
| Add a doubt in each of the nine | Each needs its own idea of the first step that can change. For a loop that moves, that is the step across the move, which no single time picks out. |
| Cut twice | Chosen. |

**Design.** A cutter treats a run that is not closed as live, so what it gives is final. If it withholds steps and the run has broken off, a second cutter takes the records for all that there will be. `broken_off_cutter.cpp` shows the first one's steps, and then the second one's with a doubt. Only the first one's are cached. A job that ended in good order has left a file, so its later steps wait for that instead.

Finality goes by the log where it can: closed facts show that no mark comes, whatever other logs lack. And the counts of calls show since when a barrier lacks generations, in place of a guess that all are within 2 s of each other.

**How it is checked.** `tests/less_evidence` reads generated jobs calm and after nine kinds of fault, through the production readers. Before the change, its first 96 seeds broke the rule for steps 8 times with undelivered logs, 9 times after a kill, 6 times with a full buffer and 62 times after SIGTERM, and 5 seeds crashed. Its `cache` checks passed even then, so that bug has a test of its own.
