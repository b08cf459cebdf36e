# late-rank-in-first-steps-is-not-awaited

Fixed. Found by the generated jobs of `tests/less_evidence`, on their first runs, where the faulty run was right and the calm one wrong.

**How it showed.** With marks and no collective, a rank was late in step 1 or 2. That step read as usual, and a later one had the delay.

**Cause.** A rank is awaited only from its first report, which it makes after its third mark. Its host meanwhile said that it had reported all that was complete.

**Fix.** A host does not say so while one of its ranks has marked within 10 s, and not yet reported.

**Cost.** In a live run the first steps may come up to 10 s later. A rank that is later than that is still missed.

**Test.** `MarkedSteps.AwaitARankThatIsLateInTheFirstOnes` in `tests/query/unfinished_runs_test.cpp`.

**Wrong guesses.** Holding the host's word at the rank's latest mark was not enough: its second mark released the others just before its report.
