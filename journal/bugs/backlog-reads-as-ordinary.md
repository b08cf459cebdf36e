# backlog-reads-as-ordinary

Fixed. Found by a model that cut one host of four off for a minute, while a rank was 8 ms late in every twentieth step.

**How it showed.** After the cut had healed, 261 of 282 delays were saved for good with no cause, as "short and ordinary". Without the cut all were named.

**Cause.** The steps varied by 10 ms, so their length said that they were ordinary. They had been named only because every long generation was walked.
The backlog used up the budget for such walks, which was saved up for only a few seconds, and what did not fit was saved as a bare row.

**Fix.** A row now carries the longest delay that any rank had in it, so the root knows that the generation lost time whatever its length. Budgets count claims at the time of their generations.
A row reads as ordinary only if it was judged so; any other says that it was not examined. See [chains-on-a-budget.md](../chains-on-a-budget.md).

**Tests.** `Chains.OfABacklogHaveTheBudgetOfTheTimeThatItCovers` and `Chains.NameADelayWithinItsGenerationsUsualSpread` in `tests/agent/walk_lottery_test.cpp`.

Generated outages and overloads check the rule in `tests/agent/never_ordinary_test.cpp`. Its author had narrowed it twice, and one of 22,549 delays was reported by no host.
Another model widened it again, and all three were faults: [a peer's earlier delay](peers-earlier-delay-reads-as-alike.md), [vague clocks](vague-clocks-mix-up-generations.md) and [a raised mean](long-stop-hides-later-delays.md).
