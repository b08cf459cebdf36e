# common-runs-vanish

Fixed. Found by a model testing the fix of [own-delay-after-common-one](own-delay-after-common-one.md), which had caused it.

**How it showed.** In one generation all nodes lost 100 ms in a run of an op, and one node 120 ms in another. The 100 ms was in no cause. Before, that node was charged both.

**Cause.** A node's op is one cause, with one scope.

**Fix.** That of [own-delay-amid-common-spell](own-delay-amid-common-spell.md).

**Test.** That issue's.
