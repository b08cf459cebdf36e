# Replicating the logs

## The problem

Each barrier's log has one author and three replicas, and an entry is saved once two have synced it. Without a
leader, three things must still hold when a disk comes back empty or old: an acknowledgement must not outlive
its disk, a reader must not call a saved record pending, and the third copy must come back by itself.

## Choices

**A replica holds a prefix, never a log with holes.** With holes, a collector that has been away could take
new entries at once. But every inventory would be a set of ranges, and so would acknowledgements, counts and the
reader's rule. With prefixes each is one number, the saved end is the second highest of three, and a missing row
before the end can only be damage. The cost is that a collector must close its gap first, which it must do at a
start in any case. A writer keeps up to 1 MB of saved entries, so that a third collector which is only a little
behind is served without its peers.

**Two copies count only if each collector knows the other's present incarnation.** The weaker rule, that neither
shows the other to be stale, needs incarnations on disk: a collector that has just restarted knows of none, and
so shows nothing. Under the strict rule they live in memory, are the time of day, and cost no write, so a
collector with a full disk still has one. A clock that went back is outbid: a peer says that it knows a later
one. The cost is that two collectors which cannot reach each other save nothing together.

**Queries do not pass through the thread that syncs.** They read the disk on their connection's thread. What is
absent counts with the state from before the read, and what is present with the incarnations from after it.

**A `--store` folder is always read from its disks.** The first plan was sockets when collectors run and files when
they do not. A long-lived viewer would have had to switch, and a frozen collector would have delayed it.

**Sharing a folder.** Each launcher starts three collectors that block on the folders' locks. When the owner ends,
the next three take over the same ports, and writers see an ordinary restart. A supervising thread was the other
option, but `replay` forks its nodes, and launchers are better without threads.

**Placement is stored with the log.** Hashing alone would move logs when a replacement has another host name.

## What the simulator found

The first 2,400 seeds broke no promise of safety, but three of liveness.

- A bit flipped in an entry that only one collector had, from a writer that then died. No peer could repair it, and
  no peer could finish catching up from that collector, so readers would have been unsure for good. Such an entry
  was never saved. The collector now cuts its log back once both peers lack the entry, under a new incarnation,
  since that is the same as coming back with an old disk.
- Summaries that were skipped because of damage were never made after the repair.
- The check for damage moved on although its transaction had been rolled back on a full disk.

Real processes found one that the simulator did not look for: a reader's copy carried the run without its hosts,
so after the first disk was lost, `why` printed other bytes.

## Can it fail?

The product was broken on purpose, one line at a time, and 200 seeds were run on each.

| Break | Seeds that caught it |
| --- | --- |
| The writer counts one copy as saved | 199 |
| No checksums | 116 |
| The reader counts one copy as saved | 89 |
| No catching up | 21 |
| Incarnations are ignored | 8 |
| Acknowledgements survive their collector's restart | 3 |
| One sure collector is enough for `pending` | 3 |
| A peer that does not answer counts as heard | 2 |

The subtle ones are caught by an all-seeing rule, that what is final is on two disks at that moment, long before a
second fault would show the loss to a reader.

## Many barriers

With 10,000 barriers of five generations each, the shipper's thread took 17 s of CPU time by `perf`. Every reply walked every open
log, and every change in what some barrier waited for sent the whole list at once. Logs with nothing to send are now kept apart,
and that list goes out ten times a second at most. The two together brought it to 1.8 s. A cap on the list's length was not
chosen, since `status` would then call a waiting barrier running.

## A sick collector

[sick-collector.md](sick-collector.md) tells how starts and reads were kept from waiting on a slow disk.
