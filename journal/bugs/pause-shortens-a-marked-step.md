# pause-shortens-a-marked-step

Fixed. Found by the generated jobs of `tests/less_evidence`, at seed 2000152.

**How it showed.** After a pause of an agent, marked step 116, the run's last, read 81 ms. In the calm run it takes 333 ms.

**Cause.** The pause was not it. A marked last step ended with its last generation, and took in the next only if that left it under a quarter of the usual step. Its solver had a communicator of its own.
The pause changed which steps gave the usual one, and so the side of that quarter. With a shorter solver the last step was too short in a calm run too.

**Fix.** The agent tells when the ranks entered their last call from an op that earlier steps had, and the step ends there.

**Cost.** The agent reads each rank's entries since its last mark, once. If those are overwritten, or a new op lies among them, the old rule holds, as it does for stored runs.

**Test.** `TheLastGoesOnAfterItsGenerations` in `tests/agent/marked_steps_test.cpp`, and that seed.
