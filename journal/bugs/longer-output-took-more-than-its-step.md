# longer-output-took-more-than-its-step

Fixed. Found by a model testing the fixes after 0.4.0, which has it too.

**How it showed.** A periodic loop of output ops becomes slower. `why` says that the op took 206 ms in a step of 146. Its excess and scope are right.

**Cause.** The walk's cause has the runs' typical time and their excess, and the seldom-run cause has that typical time again, as its excess. `StepBuilder::add_piece` summed the two. So did `StepJudge::charge_long_ops`, for output with a sum of its own: one op of 130 ms read as 211 ms over two runs.

**Fix,** by a model. Both call `count_seldom_runs_once` in `src/blame/cause_sum.cpp`, which takes the typical time and the repeated runs out of the sum. It replaces `add_to_run`, which did that for one case. The excess stays, and stored runs gain too.

**Failed.** Taking off no more than the seldom-run cause's time left its jitter as the typical time: 21 us for an op of 80 ms. Applying the rule to every op that `charge_long_ops` charges took the right typical time from a usual op, in a stored run of 0.3.0.

**Left.** [many-fields-took-more-than-their-step](many-fields-took-more-than-their-step.md).

**Test.** `GrownOutput.HasEachOfItsRunsOnceInItsCause` in `tests/query/seldom_sums_test.cpp`.
