# A run stays `open` if its launcher dies together with its nodes

Fixed: it is over where there is proof of its death, and otherwise `silent`. Found by a model testing 1593be0.

**How it showed.** `--follow` never ended.

**Cause.** Only a closing entry or a launcher's note ended a run. Silence cannot, since a job that is suspended or cut off is silent too.

**Fix.** The store gives the note `kAbandoned` on proof, and a launcher's note replaces it.

- A standing collector takes an orderly close for the kernel's word, since a live process now resets what it gives up. A proxy closes in
  good order too, so the first heartbeat names its own address, which must be the peer's. The launcher connects again after a collector's restart.
- A one-machine store is over while no launcher holds it. The next launcher stores those notes, since readers cannot tell while it runs.
- A job's collector holds a lock on its status file. A free lock counts only on that machine and mount, or after that host's restart.
  The file also names its process and its starter's, so on that machine no locks are needed.

The note first said that no process was left, which a tester showed to be false of a job that outlives its three collectors.

The first form broke the fault schedules `outages`, `endings` and `c_api`. A run that ended by itself while its collectors were paused or cut off had also closed in good order,
so it was called abandoned, and `--follow` ended before `lastin recover` had delivered the rest. Now a writer that leaves a file, and a launcher that outlives its nodes, reset their connections.

**Without proof** the run reads `silent`, since when, and may come back. A follower ends once the silence has grown by ten seconds under its eyes.
Its age alone would not do, since a host whose clock is behind seems silent all night. Asking Slurm was left out: readers may have no way to it.

Other commands did go by its age, so a login node that was four seconds ahead called every live job silent, and its collectors down. They now watch the statuses
for 1.3 s, all of a store's at once. Only a status from another machine is watched, of a job with no note, and for five minutes, or every question about an
old killed job would wait. The files' own times are no common clock: Lustre takes them from the writer.

A writer that dies with replies unread resets its connections, which proves nothing; one of five jobs with no launcher stayed open, probably so.
A host without power looks exactly like one that is cut off, which may go on; to end its run would lose its records. A free lock
proves nothing on another machine, since NFS and Lustre may be mounted with local locks, and drop the locks of a host that is cut off.
A process proves nothing outside its own machine and container.
Probing the collectors' ports was rejected: readers need no network to the job, and a port may be another program's by then.

**Test.** `tests/e2e/test_killed_jobs.py`.

**Cost.** Readers read up to six small files for each job that has no note. `status` still lists such a run's root as silent.
