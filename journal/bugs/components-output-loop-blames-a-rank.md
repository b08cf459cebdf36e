# components-output-loop-blames-a-rank

Fixed. Found by a model testing the fixes after 0.4.0, which has it too.

**How it showed.** All three ranks of an atmosphere write ten fields before some couplings, at which each exchanges with two ocean ranks. One of them, which changes, is charged the output.

**Cause.** The path runs through ocean ranks, so all ranks are asked. `SeldomAnswer::peers` in `src/agent/walk/seldom_survey.cpp` held a member against non-members too, whose few microseconds outvoted its real peers. With three components, the third's ranks did the same in the barriers of those that waited.

**Fix,** by a model. The rank is also held against only its own barrier's members, or its own component if it is no member, with any rank that has run the path's main op. The verdict with the larger common part counts. So ranks that run other code can still show that work was common, but no longer that a rank was slow. On real processes 9 of 9 outputs named a rank before, and 0 of 9 after, with two components and with three. A rank that is really slow in the output is charged the same 71 ms as before, and no longer are others charged the common 51 ms.

**Cost.** The question and its answer have more fields.

**Failed.** The first fix left out all ranks beyond the barrier or the component. A testing model found that three slow writers in one row of a grid then outvoted eight that ran the same ops, and read as all ranks.

**Not built.** Leaving out ranks with little time needs a threshold that the hosts know before the busiest rank is known. Each one considered could leave a rank with no peers at all.

**Left.** [output-blames-a-rank-where-all-components-meet](output-blames-a-rank-where-all-components-meet.md).

**Test.** `SeldomWork.OfAWholeComponent*` and `OfASlowRowIsHeldAgainstTheRowsThatRanItToo` in `tests/agent/seldom_work_test.cpp`.
