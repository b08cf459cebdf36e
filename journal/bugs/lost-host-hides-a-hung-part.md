<<<<<<< HEAD
# A part that waited for a lost host was never told of

Fixed. Found by a model testing 44e8e77.

**How it showed.** A host froze while another part of the job went on. Its partners stood still for good, and `status` and `watch` had no hang.

**Cause.** Where only a part stood still, all other ranks were taken to go on, and a wait for one of those is no hang.

**Fix.** Such a stall now lists the ranks whose agents are silent. A wait that ends there is told, and names nobody, as in a whole job. An agent with a silent child sends its parent one message for it.

**Test.** `Hang.OfAPartThatWaitsForASilentHostIsTold` in `tests/query/hang_test.cpp`.
=======
# lost-host-hides-a-hung-part

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A host froze, or was cut off, while another part of the job went on. The ranks that waited for it stood still for good. `status` had no hang, and `watch` said nothing.

**Cause.** In a part's stall, `follow_waits` (`src/query/wait_graph.cpp`) takes ranks whose agent is silent for ranks that go on.

**Test.** `test_a_part_that_waits_for_a_frozen_host_is_a_hang` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
>>>>>>> main
