# outage-moves-part-of-a-delay

Fixed. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In 2 of about 390 jobs with one component, a paused or cut agent changed a cause. Half of a delay of 12 ms went to a healthy rank in a step that was then walked from its mark, and 61 ms went to another op. In 1 of 330 more, a generation got a cause after a restart that it lacks when calm.

**Cause.** The delay that went to a healthy rank was `outage-gives-step-later-steps-causes`. The rest had three causes, none of them the new baselines that were first suspected.

- A solver's first iteration holds the rest of the step. After an output it follows another call, so that work was taken for seldom run until it had been seen there often enough. A restart began that count anew.
- The op that leads from an output back into the loop does a usual op's work under another name. Its time was charged, and only its name was held back, which left the cause named after an op of 10 us.
- A function counted as usual only if the sampled paths had its call too. Whether they do depends on which hosts the walks went through.

**Fix.** A first iteration is also known by its ops. The usual op's time is taken off the cause. Only the work decides whether a function is usual.

**Left.** [outage-adds-a-cause](outage-adds-a-cause.md).

**Test.** Seeds 120, 167, 1160 and 3001408 of `less_evidence`.
