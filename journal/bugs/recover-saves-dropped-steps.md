# recover-saves-dropped-steps

Fixed. Found by a model testing 535f446.

**How it showed.** Marked steps whose communicator's root was cut from the collectors read `dropped`, and after `recover` `saved`.

**Cause.** Only the last 64 pieces of marks were searched for a step that lacks its generations, and earlier ones were dropped once the run was over.

**Fix.** The counts of calls tell since when a barrier lacks generations. The search goes back to then, and the steps end before the first that lacks any.

**Cost.** Later steps are pending too, even if all their generations are saved.

**Test.** `undelivered/steps` of `tests/less_evidence`, and `StepsAfterAnUndeliveredOne` in `tests/query/unfinished_runs_test.cpp`.
