# file-quota-stalls-init-for-minutes

Fixed. Found by a model testing 535f446.

**How it showed.** When the store ran out of files during the roll call, ranks waited for 310 s.

**Cause.** Rank 0 could not make the verdict and left. The others had seen that it was counting, and gave it 30 times the patience.

**Fix.** All ranks have one deadline, which grows with the job's size. [The waits](../waits-of-the-application.md) has the design.

**Test.** `ARankThatWasCountedAndCanHaveNoVerdictIsInDoubt` in `tests/roll_call/`.
