# One sick collector

## The problem

Two of three collectors are enough, yet one slow one cost everybody. On a disk of 100 IOPS a restart was mute for a
second a megabyte. One disk at 10 IOPS took reads to a p99 of 3 s. With two away, exit status 3 took 8 s.

The tests use a preloaded library that allows so many disk calls a second and caches nothing. With it the old start took
206 s on a few seconds' worth of records, and `lastin runs` over six runs took 28 s to give up on two frozen collectors.

## The start

SQLite's structure check ran before the first answer. It reads a page at a time, and in SQLite 3.40 it can be neither paced nor
interrupted.

| Tried | Outcome |
| --- | --- |
| Check only after the scrub, when the file is cached | Starts were quick, but a fault test failed. `verify` had passed, a second collector was then lost, and only then did the check restart the first, which could never become sure again. |
| Check in the background from the start, after a paced sequential read, and wait 200 ms for it | A small file is checked before it serves, as before. At 100 IOPS the read competed with catching up: 1.3 to 1.4 s for 48 MB. |
| The same, but ten seconds later if loading the catalogue was slow (kept) | 1.1 s |

Four smaller things were changed with it, and were not measured apart. The start syncs the write-ahead log instead of
checkpointing it. Catalogue rows get negative row ids, so they share pages instead of each lying among its run's entries; a
covering index would do that too, but costs a page write at every commit and a scan to build. The scrub stops after 10 ms and
rests nine times as long. And one peer that has not answered for half a second is no longer waited for, if all the others have.

A start still took 7 to 9 s now and then in the test, after a flat-out load had left summaries to make: one step of that read
megabytes before the first question to a peer. Maintenance now waits until the collector has caught up, and a summary's step is
cut short like the scrub's. In that test the start went from 1.0 s, without such a backlog, to 0.5 s.

The same backlog then slowed saving while that collector was one of only two: up to 3.4 s, and in one run 11 generations were
dropped. While writers are active, a step of maintenance that took over 100 ms is now followed by nine times as much rest. The
longest time to saved fell to 1.6 s, over four runs each.

## Reads

Only one step of a read asked a single collector and waited: copying an entry that one replica alone held. A short limit there
would have made slow disks look absent. Instead the copy's requests now ride on the poll of all three, so any answer that settles
the question ends the wait, and after 20 ms the third replica is tried too. If two sure replicas lack the entry, the
answer is `pending` whatever becomes of the copy, so that waits 40 ms at most.

The count of copies in `runs` and `barriers` waited 250 ms for the last collector, and now waits 50.

## Giving up

Each poll waited 4 s, and a command makes several, or one for each run. Now the first waits 1.5 s, and the channel remembers
whom it gave up on. At first that memory lasted one second, and `runs` over 161 runs paid the wait again each time: 4.4 s. Each
poll now renews it, which is safe because polls go on asking, and any reply clears it. Time in which the reader itself was not
running does not count. The price is that with one collector dead and another taking over 1.5 s to answer, a reader gets status 3
where it used to get a slow answer.

That wait is now 1.2 s. With 1.5, commands took 1.50 to 1.64 s of the two that are promised, so one stall of 0.4 s broke the promise.
