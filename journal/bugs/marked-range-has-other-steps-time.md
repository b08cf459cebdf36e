# marked-range-has-other-steps-time

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A model marks its steps, and has a sum in the middle of each. Rank 1 loses 0.5 s behind the sum of step 40, and all lose 0.7 s ahead of that of step 41.
Steps 30 to 40 took 555 ms by `list` and `profile --summary`, and `profile` divides 49 ms. For steps 41 to 50, which took 747 ms, it divides 1.3 s, and `top --by rank` charges rank 1 its 0.5 s.
The viewer's columns are off likewise, and with no delay at all by the jitter between a sum and the next mark.

**Cause,** as read from the code: `stretch_of` in `src/query/steps/step_stretches.cpp` gives a generation that spans a mark wholly to the side that has most of it.
That is the cause of [step-at-range-has-other-steps-delays](step-at-range-has-other-steps-delays.md) too, but here every step is marked and has a collective.

**Fix.** `src/query/steps/exact_stretches.cpp` cuts a generation at the ends of the range. Its links are cut by time. Its causes are divided as the steps' own records have them, and what those lack by the chain. That replaces the rule that left out a generation of many halo steps, whose ranges now have ops.
Placing the causes by the chain alone would not do: here one run holds both delays, with the rank's own first, and a chain puts that last.

**Cost.** What the last step does after the last collective is in no generation, so `profile` lists it as not followed.

**Test.** `GeneratedCharges.DelaysOfRanksAnywhereInTheirSteps` in `tests/query/charges_test.cpp`.
