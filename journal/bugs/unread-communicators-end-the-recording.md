# unread-communicators-end-the-recording

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** A rank makes and frees 1,500,000 communicators while its keeper and agent are stopped. They are continued, and the 50 steps after that are not saved. In one try with 400,000, recording went on.

**Cause.** The makings are overwritten unread, after which the agent cannot number communicators (`src/agent/reduce/communicators.cpp`). See [agent-overload.md](../agent-overload.md).

**Test.** `test_recording_goes_on_after_a_pause_in_which_many_communicators_were_made` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
