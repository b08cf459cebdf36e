# Two roots with one barrier name go unnoticed, and a saved record can change

Fixed. Found by a model testing 1593be0.

**How it showed.** Every call succeeded, one tree's records went nowhere, and after the loss of a disk a saved
generation named another node.

**Cause.** Options were compared only between child and parent. Each collector kept the log that came first, and an
empty disk was filled from either.

**Fix.** The root of a barrier that leaves out some nodes tells node 0, which fails the run at a second root. It
sends entries only once two collectors have taken its log, so the loser never has any.

**Test.** `Evidence.OfTwoRootsWithOneNameOneIsRefusedAndNoLostDiskChangesTheRecord` in
`tests/store/evidence_test.cpp`, and `Barriers.TwoTreesWithOneNameFailTheRun` in
`tests/runtime/api_test.cpp`.

**Cost.** One more round trip before such a barrier's first record is saved.

**On the way.** Comparing peers when a disk is refilled cannot work: with one copy of each version left, nothing
says which was saved.
