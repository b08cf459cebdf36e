# A list in another order puts two copies on one host

Fixed. Found by a model testing 1593be0.

**How it showed.** With six collectors on three hosts, three barriers in four were placed so, and were lost with
that host's disks.

**Cause.** The writer took each slot's host from the list as it was typed.

**Fix.** Collectors send their own list's hosts, and a writer places its logs only once it has them. `recover` does
the same. Two copies on one host no longer count if the third is elsewhere. `verify` names old runs that were placed
badly.

**Test.** The first three of `tests/store/evidence_test.cpp`.

**Cost.** Three collectors on two hosts stop saving while the lone one is away. Version 0.1 cannot read the replies
of such a store.

**On the way.** At first nothing could be read while the lone collector was away. Now the two others say how far
they have seen it hold each log. They forget that when they restart.
A fault test cut off the lone host and expected saving to go on. It now has three host names.
