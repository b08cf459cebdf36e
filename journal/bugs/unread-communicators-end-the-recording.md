# unread-communicators-end-the-recording

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** A rank makes and frees 1,500,000 communicators while its keeper and agent are stopped. They are continued, and the 50 steps after that are not saved. In one try with 400,000, recording went on.

**Cause.** The makings are overwritten unread, after which the agent cannot number communicators (`src/agent/reduce/communicators.cpp`). See [agent-overload.md](../agent-overload.md).

**Mended in part.** A rank that makes a communicator with 786,432 arrivals unread continues its host's helpers, which then skip ahead. That mends helpers that a signal has stopped:
`test_a_stopped_keeper_is_continued_before_communicators_are_overwritten` in `tests/e2e/test_going_on.py`.

**Left.** Helpers that are frozen, held by a debugger or too slow even to skim. A barrier whose communicator is made again and again cannot then be numbered, since nothing keeps how many generations the lost ones had, and no rank may wait.
The communicators that live on could be recorded again after a new epoch. That was not built: each host has lost other makings, and a root would wait for, and accuse, the ranks of a host that does not know its communicator.

**An attempt that was not kept: the rank kills held helpers.** A model built it. At the point at which a rank continues them, it killed the keeper and the agent if both were still held, so that the standby took over. Each row is one job with 1,500,000 communicators.

| A debugger holds | The later steps | The debugger |
| --- | --- | --- |
| The keeper and the agent | Saved | Lost both processes |
| Those and the standby | Not saved | Lost those two |

So it works only by killing what somebody is debugging, and only if a third helper runs. The test below cannot pass with it, since it lets go of the helpers afterwards.
By the code, it does nothing for an agent that is too slow, and a rank cannot see the successors of the first two. It was undone.
A keeper's own pause had the same effect, and [is mended](restart-pause-ends-the-recording.md).

**Test.** `test_recording_goes_on_after_a_debugger_held_the_helpers_through_many_communicators` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
