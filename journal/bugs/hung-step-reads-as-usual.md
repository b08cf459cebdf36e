# hung-step-reads-as-usual

Fixed. Found by a model testing 535f446.

**How it showed.** A rank hung in step 300 after its first collective, and the job got SIGTERM. The step read "4.1 ms less than usual", and only step 301 told of the hang.

**Cause.** The end of a closed log was taken for the end of the loop, by the reader for guessed steps, and by the agent for marks and timed calls.

**Fix.** A rank that dies reports the number that it never reached, and the recorder saves only the number of the first step that needed it. A call that a dead rank never left is not timed. A guessed step is whole only if it ends as the steps before it lead one to expect. `why` says that the run ended in the next.

**Cost.** In a failed job, a whole last step is left out where nothing shows that it is whole: a marked one that no mark follows, or a guessed one that ends with a solve of varying length. Agents' reports of marks are two bytes longer.

**Test.** `HungJob` in `tests/query/unfinished_runs_test.cpp`, and `terminated/steps` of `tests/less_evidence`, which failed 62 times in 96 seeds.

**Wrong guesses.** The reader cannot tell this from the number of ranks that marked a step, since ranks may also cease to mark in a healthy job. And a dead rank's open step need not be the job's: a rank may mark only every tenth.
