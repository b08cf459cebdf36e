# quick-deaths-end-the-recording

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One host's agent is killed up to 15 times in a row, and then left alone. The job's last steps are not saved. After five kills they are.

**Cause.** `RestartPolicy::on_death` gives up for good (`src/agent/recovery.cpp`). By the code, so does an agent's error in its first 30 s.

**Fix.** Giving up is for a timeline that makes each agent crash. SIGKILL says nothing of that, so while ranks work a killed agent always has a successor. Past ten in quick succession it waits 5 s for each, in case it is the agent's own memory that gets it killed.
An agent that keeps crashing, or has an error in its first 30 s, still stops the recording, and the rest reads `dropped`.

**Cost.** Saving pauses for those 5 s. The older test of giving up killed its agents, which is this bug, so it now makes them abort.

**Tests.** `test_an_agent_that_is_killed_again_and_again_costs_nothing` in `tests/e2e/test_going_on.py`, and `GoingOn.AnAgentThatIsKilled*` in `tests/agent/going_on_test.cpp`.
