# Two of the store's bounds could be passed

Fixed. Found by a model [reading the bounds](../bounds/store.md), and shown only in unit tests.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 65,536 writers, `status` would call live roots silent. | A full table of heartbeats took no more, not even from those in it. | No limit. Only key holders fill it, and each entry lasts 10 s. | `Heartbeats.EveryWriterIsHeardHoweverManyThereAre` |
| A root of a thousand barriers, each of every second of 20,000 nodes, could save nothing. | Only entries counted towards a request's size, and collectors refuse over 16 MiB. | Members count too. | `Writer.ScatteredMembersDoNotMakeARequestTooLarge` |

**Cost.** Each parcel's members are encoded twice.
