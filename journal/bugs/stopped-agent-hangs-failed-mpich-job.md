# stopped-agent-hangs-failed-mpich-job

Fixed. Found by a model testing 1593be0.

## How it showed

With a stopped agent, an MPICH job whose ranks had crashed or exited never ended.

## Cause

The agent held a rank's standard error, and Hydra waits until that is closed.

## Fix

A process that only copies the agent's messages holds it, and ends 10 s after that rank at the latest. The agent is not
killed, so it still saves its records if it is continued.

## Test

`test_a_stopped_agent_does_not_keep_a_failed_job_from_ending` in `tests/e2e/test_mpi_harmless.py`.

## Cost

One sleeping process for each agent.

## Tried

Not built: passing messages through a rank, which would lose those that follow a crash.
