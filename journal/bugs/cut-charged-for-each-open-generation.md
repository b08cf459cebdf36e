# cut-charged-for-each-open-generation

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two hosts, a program that may run eight steps ahead of its barrier, and one cut of 1 s. Each of the eight arrivals that lay behind the cut makes it the cause of its own generation, though seven of those took 0 ms.
`top --by op` and `top --by link` then charge 9.1 s to a run that lasted 6.2 s and lost 1.2. The factor is the number of open generations. This is the old lead "a pipeline's cut was charged twice".
Repeated 4 of 4 times. The control, one step ahead, charges the cut once.

**Cause,** as read from the code of that commit: `RepeatedPauses::remove_from` (src/blame/cause.cpp:184) passes over every cause that is no op and not charged to a node, so one with the scope `link` is never held against earlier records. `came_before` (src/blame/absorbed_delays.cpp:27) skips it too, since a stall on the way up has no link.

**Fix.** The root holds a wait that no node is charged with against all that its earlier records charged at that time, and keeps the new part. So `why` names the cut once too. Records of earlier releases stay as they were saved.

**Wrong guess.** The first generator cut a node off from all others, and never showed it: the cause was then put on that node, whose repeats were already taken out.

**Test.** `GeneratedCharges.PausesAndCutsUnderAnyBarriers`, of whose first 24 seeds 8 failed, in `tests/query/charges_test.cpp`.
