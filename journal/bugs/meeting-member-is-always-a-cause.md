# meeting-member-is-always-a-cause

Open. It is what the fix of [slower-member-is-always-a-cause](slower-member-is-always-a-cause.md) left. A model then reproduced it.

**How it showed.** In the simulator, one of an ensemble's four members steadily needs 50 ms a step, and the others 10. All meet in every fifth step. The slower one's last 50 generations have causes of 2 s in all. If they never meet, these have none.

**Cause,** as that page gives it: members that keep meeting are one component, so their op has one typical time.

**Test.** `test_a_steadily_slower_member_is_no_cause_though_it_meets_the_others` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.ASteadilySlowerMemberOfAnEnsembleThatKeepsMeeting` in `tests/agent/open_cause_bugs_test.cpp`.
