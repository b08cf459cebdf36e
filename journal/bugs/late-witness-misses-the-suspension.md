# late-witness-misses-the-suspension

Open. Found by a model testing 0.4.0.

**How it showed.** A run on the runtime is stopped for 1 s, and one host is cut off until 1.5 s after it resumes. The stop is charged to the node that was still at work.

**Cause.** A pause question has its times as ages. One that a cut holds up so asks about a later time, and `SenderCheck::on_answer` takes the least of the witnesses' answers.

**Not tried.** A late answer could count as none, as in [death-during-suspension-blames-a-node](death-during-suspension-blames-a-node.md). That would make the pause of a root that is then cut off `unknown`, and there was no time to run the fault tests on it.

**Test.** `test_a_cut_as_a_suspended_run_resumes_puts_the_suspension_on_no_node` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
