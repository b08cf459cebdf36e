# A reader on another machine destroyed saved records in all three copies

Fixed. Found by a model testing 535f446.

**How it showed.** `lastin runs` through sshfs or bindfs, during a one-machine run, left confirmed steps damaged in every copy. Every command exited with 0.

**Cause.** The mount's locks were its own. SQLite in the reader saw no other user, and reset the log's shared index under the collectors.

**Fix.** [Readers touch no file](../untouched-disks.md). The three disks are written only from a local file system, so `delete`, `recover` and `verify --repair` start no second writer either.

**Test.** `test_no_command_from_a_mount_with_its_own_locks_costs_a_live_run_a_record` and `test_no_reader_changes_a_byte_of_a_whole_store_here_or_through_a_mount`.

**Cost.** A one-machine store that lies on a network's file system can be read there, but not changed.
