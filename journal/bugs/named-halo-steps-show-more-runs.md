# named-halo-steps-show-more-runs

Fixed. Found by the generated jobs of `tests/less_evidence`, at seed 4000411.

**How it showed.** With `--step-at` on a halo, `top --by op` charged an op 0.88 s that had lost 0.42 s.

**Cause.** An op's runs in some steps were held against those in the first steps, by the generations around each. One generation held 21 steps, so the two had other numbers of steps than were asked for.

**Fix.** A path is cut to the time of its steps. Before that, the steps were counted that the generations really hold, which then broke seed 1000019 and was undone.

**Test.** That seed.
