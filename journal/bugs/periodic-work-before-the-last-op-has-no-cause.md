# periodic-work-before-the-last-op-has-no-cause

Fixed. Found by a model testing 0.4.0.

**How it showed.** In each tenth step all ranks run 12 ms of radiation with a halo exchange of its own, and then the step's last op. No such step has a cause, and `top --by op` has no row for it.

**Cause.** As in [output-has-no-cause-after-20-times](output-has-no-cause-after-20-times.md), the generation is held only against its like.

**Tried, and taken out.** Charging the added op to all ranks named the radiation in 18 of 18 real steps. But the work of two ranks looks the same to the step's judge ([two-writers-read-as-all-ranks](two-writers-read-as-all-ranks.md)), so it would have given wrong answers where there is now none.

**Fix.** With [the ranks' waits](../waits-as-evidence.md), the judge can tell the two apart, and charges each op that the usual path lacks.

**Left.** A folded chain is judged as before. So is a rank with a host to itself, since no peer is seen beside it.

**Test.** `PeriodicWorkOfAllWithAnExchangeOfItsOwnIsACause` in `tests/agent/uneven_work_test.cpp`.
