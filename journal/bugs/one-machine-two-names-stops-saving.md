# Three collectors of one machine under two names stopped saving with one down

Fixed. Found by a model testing 535f446.

**How it showed.** With `127.0.0.1` twice and `localhost` once, nothing was saved while the third was away.

**Cause.** Having found that all share a host, a collector kept the list's hosts.

**Fix.** Hosts are worked out anew from the list and the machines' names, which are [stored](two-addresses-are-two-hosts.md).

**Test.** `Evidence.ARecordIsSavedJustIfItIsOnTwoMachinesOrThereIsOnlyOne`.

**Cost.** None.

**On the way.** At first the same name was enough to make all three one host. An existing test, whose two machines have one name, then saw records saved on one of them. So the machine must also have all the addresses.
