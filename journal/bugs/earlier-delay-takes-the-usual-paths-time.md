# A delay before the previous trigger took its time from the wrong part of the path

**How it showed.** `CoupledGains.AreWhatMendingGives` promised 7.1 s for a component whose mending gave 4.4 s, once paths travelled in legs. On one host it had always done so, which no test ran.

**Cause.** Such a delay takes its time from shares within the generation, and took it from those that were reached last. Each hop used to sort the shares by size, so between hosts those were the smallest, by accident.

**Fix.** `Path::borrow` takes from the smallest first.

**Test.** That one, and `AgentPath.AnEarlierDelayTakesItsTimeFromTheSmallestShares`.
