# late-agent-stops-recording

Fixed. Found by a model testing 1593be0.

## How it showed

If a rank made and freed communicators quickly, one turn of the agent that was 60 ms late stopped the recording.

## Cause

The ring of arrivals also holds the changes to communicators, and nothing after a lost change can be understood. Slow
generations whose entries were overwritten were also dropped.

## Fix

While its agent is late, such a rank moves unread items to a larger ring, which takes memory only then
(`timeline/spill.h`). The agent works them off in portions. For 2 s, a generation whose path is gone is saved with its
last ranks and an unknown cause.

## Test

`test_a_late_agent_loses_nothing` in `tests/e2e/test_mpi_churn.py`, beside `test_a_communicator_made_in_every_step`,
which no longer has cores of its own.

## Cost

A segment has 32 MB more of address space.

## Tried

A ring of eight times the size cost each rank 7 MB, and moved the limit that a fault test checks.
