# Two addresses of one machine counted as two hosts

Fixed. Found by a model reading the tests.

**How it showed.** With the other machine cut off, two standing collectors saved records by themselves.

**Cause.** A collector's host was the text before the colon in the list.

**Fix.** Collectors that give the same host name count as one host, and each stores the names that it has heard. One that has never answered counts as another host.

**Test.** `Evidence.TwoAddressesOfOneMachineAreOneHost` and `Evidence.ARecordIsSavedJustIfItIsOnTwoMachinesOrThereIsOnlyOne`.

**Cost.** One more row. Three collectors of one machine that are listed under different names save only once each has met the others.

**On the way.** At first the names were kept in memory, and used only once all were known. Two that restarted while the third was away then saved by themselves.
