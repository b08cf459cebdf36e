# recover-changes-saved-steps

Fixed. Found by a model testing 535f446.

**How it showed.** The disk filled during a set-up loop of a model that marks its steps. `why step 50` told of a turn of that loop as saved, and after `recover` of the model's step 50.

**Cause.** The loop took the name `step` once the launcher had left its note, though a mark could still be in the undelivered file. The widest marking part was settled likewise.

**Fix.** Both wait until the log of facts is closed, and the loop keeps its own name if the recording stopped before the program did. See [only a closed log is final](../only-a-closed-log-is-final.md).

**Cost.** A killed job that refers to `lastin_step` and never called it has its steps only as `step@main:12`. The error says so.

**Test.** `undelivered/steps` and `killed/steps` of `tests/less_evidence`, which failed in seed 81.
