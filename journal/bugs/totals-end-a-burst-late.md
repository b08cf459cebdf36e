# Windows of totals ended up to 320 ms after their second

**How it showed.** Once agents worked in bursts, `top` charged 109 ms of standing excess to two ranks that had only single delays.

**Cause.** Readers take a window's causes off the ranks' totals, and the causes' windows end on whole seconds. A delay just after a second was in one window of totals, and in the next of causes.

**Fix.** A window of totals also ends in a light step, so it is 40 ms late at most, as it was before. That costs one more message from each host for a window.

**Tests.** `GeneratedCharges.DelaysOfRanksAnywhereInTheirSteps` (seed 21), and `Pace.WindowsOfTotalsEndWithinAStepOfTheirSecond`.
