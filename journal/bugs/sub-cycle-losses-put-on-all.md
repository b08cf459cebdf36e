# sub-cycle-losses-put-on-all

Fixed. Found in the simulator by a model that was mending another bug.

**How it showed.** Ranks have unequal tiles, and a step is ten turns of 0.4 ms. In one step a rank lost 0.3 ms in each. The cause had the scope `all`.

**Cause.** Under 16 runs that together outlast the usual step were taken for an op that seldom runs. Nothing told of a lead of the other ranks, and that was read as no lead.

**Fix.** Several brief runs of a usual op are judged as many are: by the margin, or by other ranks' runs on the chain. With neither the cause is `unknown`.

**Cost.** If all ranks did lose that time and the path stays on one, it is `unknown` too. The two records are alike.

**Test.** `PutNoRanksSmallLossesInASubCycleOnAll` in `tests/agent/marked_steps_test.cpp`.
