# own-delay-amid-common-spell

Fixed. It is what the fix of [own-delay-after-common-one](own-delay-after-common-one.md) left. Found by the model that made that fix.

**How it showed.** All nodes lost 160 ms in an op between two triggers of a seldom barrier, and one node 50 ms more. The record named the node, and the common time was in no cause of it.

**Fix.** A cause for each scope, by [the one split](../one-split.md). `top` matches the two with other barriers' by their scopes, since they share an op's id.

**Test.** `TellACommonSpellFromANodesOwnDelayAmidIt` in `tests/sim/peers_test.cpp`, and the last of `tests/e2e/test_one_account.py`.
