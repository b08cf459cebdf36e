# Testing the store and the operator's tools

A model tested 1593be0 on two cores, with the installed programs as separate processes. It read src/store and the
commands on top of it, tried the likeliest breaks, and ran two checked loads.

## Found

Each has a page in ../bugs and a test, now in tests/e2e/test_operating.py, and did not show with its trigger left out.

- [delete-removes-a-paused-run](../bugs/delete-removes-a-paused-run.md)
- [nearly-full-disk-never-freed](../bugs/nearly-full-disk-never-freed.md)
- [verify-misses-a-lost-disk](../bugs/verify-misses-a-lost-disk.md)
- [two-host-job-needs-a-writer](../bugs/two-host-job-needs-a-writer.md)
- [job-collector-never-mends](../bugs/job-collector-never-mends.md)
- [copied-store-needs-locks](../bugs/copied-store-needs-locks.md)
- [verify-skips-host-names](../bugs/verify-skips-host-names.md)
- [repair-stops-at-one-job](../bugs/repair-stops-at-one-job.md)
- [serve-keeps-a-deleted-job](../bugs/serve-keeps-a-deleted-job.md)

## What held

Both loads record simulated runs, whose answers are known from a store that had no fault. The checker compares `list`,
`top` and `profile` with those answers, so it covers the stored summaries and totals too. It also demands that no saved
generation turns `pending`. The scripts were not kept.

| Tried | Result |
| --- | --- |
| Three and five standing collectors, for 250 s in all. One, two or all were killed, and one or two paused. One disk at a time was emptied, put back to an older state, or had up to 40 bits flipped. Readers, `recover` and `delete` gave the list in random orders. | 82 faults, 5.4 million generations read, 42 deletions and 10 recoveries. No answer was wrong, and no deleted run came back. `verify` passed within 40 s of each fault. |
| 70 s of that under SQLite 3.54, and 40 trials of one damaged file in a folder | No wrong answer |
| 26 jobs of one host, whose collectors were killed, paused or held to a file size. `recover` and `verify --repair` were killed and run again. Each folder was then copied and lost one slot's files, before the repair and after it. | All 408 answers were right. |
| Two stores that 0.1.0 wrote, with summaries. Each disk in turn was removed and repaired. | The new version's answers did not change. |
| 3 to 40 collectors, listed in order, rotated and shuffled | `verify`, `runs`, `why` and the refusal of a taken name were right. |
| `recover` of 2.7 million generations of an MPI job into its folder | 1 s. After it `why` took 0.1 s, since each reader applies the additions again. |
| A run of 864,000 generations with one disk removed, or with 64 KB of it zeroed | `verify --repair` mended each in about 6 s. |
| Read-only copies of a crashed store, and folders with spaces, `%`, `?`, a line break or a leading dash in their names | All read. |

## Leads

- On NFS, `delete` of a job that has no launcher's note may take 20 s and exit with 3. It holds the job's files open while
  it removes them, and then removes the hidden names that they got. That was seen under FUSE, which allows it. NFS
  answers `EBUSY`. There was no NFS to try.
- If all processes of one run are stopped, its collectors keep the folder's locks. A second run on that machine then saved
  nothing, though its own collectors were healthy, and `recover` failed too. The manual allows this for frozen collectors.
- With 64 collectors on two cores and a shuffled list, 9 of 48 reading commands gave status 3, and none did with the
  list in order. A poll waits only 0.4 s once each slot has had an error, and a wrong place counts as one. A slow network
  may do the same.
- A collector that makes its removed folder anew does not lock the new one. Removing a store under a live run, and then
  starting another run in it, should put two collectors on each file.
- A read of a job's `run` file that fails counts as an absent file. `JobStore::write` then replaces it, without its
  note and `twins`.
- `delete` of a job that is killed between its mark and its removals leaves the files, and cannot be repeated.
- `verify --repair` gives up on a flaw after ten rounds, and stops a folder's collectors. A rebuild of a file of
  gigabytes may so start again each time.
- A job's file that root repairs under `umask 077` is closed to its owner. So is a copy that such a reader adds.
- `--listen 0.0.0.0` takes the first address in the list that it can bind, which with `ip_nonlocal_bind` is any.
- A reader that copies an entry, or `delete`, marks a format 1 disk as format 2 with no collector started.
- Not tried: cuts between collectors, loss of power, and jobs on real hosts.
