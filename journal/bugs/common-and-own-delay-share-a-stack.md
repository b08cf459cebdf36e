# common-and-own-delay-share-a-stack

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** All ranks sleep for 300 ms in `read_forcing`, and rank 1 then computes for 300 ms in `convection`. The rank's own cause reads `blocked` in `read_forcing`.

**Cause.** Each part of the delay is described from the samples of the whole run (`describe_work` in `src/agent/stacks/activity.cpp`).

**Test.** `test_a_common_delay_and_a_ranks_own_each_have_their_own_stack` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
