# lost-host-hides-a-hung-part

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A host froze, or was cut off, while another part of the job went on. The ranks that waited for it stood still for good. `status` had no hang, and `watch` said nothing.

**Cause.** In a part's stall, `follow_waits` (`src/query/wait_graph.cpp`) takes ranks whose agent is silent for ranks that go on.

**Test.** `test_a_part_that_waits_for_a_frozen_host_is_a_hang` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
