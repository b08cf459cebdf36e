# halo-op-puts-common-delay-on-one

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Four nodes lose 1.0 to 1.06 s on their own threads, and each one's halo releases an op on the next. One node is charged 0.98 s.

**Cause.** A stretch that ends soon after a late event is taken to have waited for it (`OwnThread::only_waited`). It is what [stencils-common-delay-goes-to-one](stencils-common-delay-goes-to-one.md) left.

**Fix.** As for [background-op-takes-main-threads-delay](background-op-takes-main-threads-delay.md): the thread calls `wait()` for that op, so its stretch was no wait for it.

**Cost.** None.

**Test.** `ThatItLaterWaitsForKeepsItsDelay` in `tests/inband/own_thread_test.cpp`.
