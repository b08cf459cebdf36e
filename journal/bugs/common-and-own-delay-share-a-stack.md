# common-and-own-delay-share-a-stack

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** All ranks sleep for 300 ms in `read_forcing`, and rank 1 then computes for 300 ms in `convection`. The rank's own cause reads `blocked` in `read_forcing`.

**Cause.** Each part of the delay is described from the samples of the whole run (`describe_work` in `src/agent/stacks/activity.cpp`).

**Fix.** Peers tell how long they slept. That is the usual sleep of the rank's own part, and bounds the common one, whose stack is taken from a peer that did no more. See [what-a-cause-describes](../what-a-cause-describes.md).

**Cost.** One more histogram in each answer about peers.

**Test.** `GeneratedStates.AreThoseOfTheTimeThatAStepIsCharged` in `tests/agent/activity_test.cpp`.
