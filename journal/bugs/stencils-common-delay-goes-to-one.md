# stencils-common-delay-goes-to-one

Fixed. Found by a model testing f195e2d.

**How it showed.** All nodes of a stencil lost 40 ms on their own threads, and one was charged.

**Cause.** The first node's late halo came just before the others' stretches ended. They were taken to have waited for it, and so seemed quick.

**Fix.** A message counts as waited for only if the program polled for it, or some thread was in `wait()`.

**Test.** `WaitedForALateMessageOnlyIfTheyAskedForIt` in `tests/inband/own_thread_test.cpp`.

**Left.** If the halo releases an op, a thread may have been blocked on what that op does, and is still taken to have been.

Still open: [halo-op-puts-common-delay-on-one](halo-op-puts-common-delay-on-one.md).
