# lost-host-stops-others-saving

Open. Found by a model testing 535f446.

**How it showed.** An ensemble had one member on each of three hosts, and one host lost power. Within two seconds nothing more of the other members was saved, though they ran on and two collectors were up.
When the job was killed, 249 of 1,105 generations were saved and none dropped. If the agents outlived the ranks, the rest was saved at the end, but for 1 to 2%.

**Cause.** A walk holds a late op against peers on other hosts, and `src/agent/walk/survey.cpp` waits for a silent agent without limit. `ColumnRecorder::flush` keeps all later batches behind that walk, until 1,048,576 generations are held.

**Test.** `test_the_other_members_of_an_ensemble_are_saved_after_a_hosts_loss` in `tests/e2e/known/test_agent_faults.py`.
