# halo-op-puts-common-delay-on-one

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Four nodes lose 1.0 to 1.06 s on their own threads, and each one's halo releases an op on the next. One node is charged 0.98 s.

**Cause.** A stretch that ends soon after a late event is taken to have waited for it (`OwnThread::only_waited`). It is what [stencils-common-delay-goes-to-one](stencils-common-delay-goes-to-one.md) left.

**Test.** `test_a_delay_of_all_is_charged_to_no_node_where_halos_release_ops` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
