# recover-changes-shown-steps

Fixed. Found by a model testing 535f446.

**How it showed.** The first host was cut from the collectors before the eighth marked step. Step 2 read as usual, and after `recover` as 600 ms slow.

**Cause.** The first steps are held against the first eight, and that wait was waived once the run was over.

**Fix.** It is waived only when the logs are closed. A killed job shows those steps with a doubt. See [only a closed log is final](../only-a-closed-log-is-final.md).

**Cost.** A job that left a file before its eighth step shows none until `recover`.

**Test.** `undelivered/steps` of `tests/less_evidence` (seeds 10, 26, 42), and `KilledRun` in `tests/query/unfinished_runs_test.cpp`.
