# quick-deaths-end-the-recording

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One host's agent is killed up to 15 times in a row, and then left alone. The job's last steps are not saved. After five kills they are.

**Cause.** `RestartPolicy::on_death` gives up for good (`src/agent/recovery.cpp`). By the code, so does an agent's error in its first 30 s.

**Test.** `test_recording_goes_on_after_an_agent_has_died_many_times` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
