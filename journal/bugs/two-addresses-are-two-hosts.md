# Two addresses of one machine counted as two hosts

Fixed. Found by a model reading the tests.

**How it showed.** With the other machine cut off, two standing collectors saved records by themselves.

**Cause.** A collector's host was the text before the colon in the list.

**Fix.** Once a collector has met all the others, those that give the same host name count as one host, unless all do.

**Test.** `Evidence.TwoAddressesOfOneMachineAreOneHost`.

**Cost.** The names are not stored. Two that restart while the third is away go by the list until it is back.
