# delay-before-a-death-reads-unknown

Fixed. Found by the gate, in the schedule `nodes` over UDP. No release had it.

**How it showed.** Node 0 lost 30 ms in the last step before node 5 was killed, and the cause was `unknown`.

**Cause.** Records ask their peers in turn. The two before it waited for walks that node 5 would never answer, until the root closed its logs. By then the peers had left, and a peer that is not heard gives no evidence.

**Fix.** Halfway through the 0.4 s for which survivors stay, the root drops an old generation whose walk a later one's has overtaken. The later ones then ask in time.

**Cost.** Such a walk is lost if it would have come back in the second half.

**Test.** `Stalls.ADelayJustBeforeADeathKeepsItsCause`.
