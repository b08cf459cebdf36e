# The sampler's signal was used on ARM kernels where it can cut a call short

Fixed. Found by a model reviewing 535f446, in the code.

**Cause.** CPU timers fire on the way back to the program from Linux 5.10 on x86-64, but on ARM only from 5.16, by that review.

**Fix.** That is the first version on ARM. **Cost.** Earlier ones with a backport lose the signal too.

**Test.** None: it needs such a kernel.
