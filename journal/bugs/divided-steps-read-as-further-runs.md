# divided-steps-read-as-further-runs

Fixed. Found by the gate, in the schedule `crowd`. It came with the fix of [node-with-more-ops-is-not-charged](node-with-more-ops-is-not-charged.md), and no release had it.

**How it showed.** Two nodes ran the same ops, and `top` charged them 400 ms of standing excess, which is four whole runs.

**Cause.** A node's runs were held against the lower median in each second. Where a second's end divides a step, one node has a run more before it and the other after it. Of two nodes neither is ever under that median, so those added up.

**Fix.** What the median node has beyond the seconds' medians is taken off every node's surplus.

**Wrong guesses.** That a delay was taken off the wrong window, for a late timer or an error in its end. Neither showed in simulated or real runs. The figure being a whole number of runs gave it away.

**Test.** `GeneratedCharges.RunsThatSecondsDivideUnevenlyAreNoFurtherRuns`.
