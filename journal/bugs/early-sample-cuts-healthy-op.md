# early-sample-cuts-healthy-op

Fixed. Found by a model testing the fix of [early-delay-has-later-stack](early-delay-has-later-stack.md), which had caused it.

**How it showed.** An op that was on time blocked signals for a part of its work. Its `ppoll` then ended with `EINTR` in 81 of 100 steps.

**Cause.** Every long op was sampled, and the timer fires up to a tick after the mask was read.

**Fix.** That fix was undone (f102534).

**Test.** None of its own. [sample-meets-blocked-signal](sample-meets-blocked-signal.md) has the same race in a late op.
