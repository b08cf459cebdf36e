# status-lags-in-a-jobs-store

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A run on several hosts has its collectors inside the job, and one of its nodes is paused. The manual promises that `status` names it within two seconds, but one that was started after 2.1 s still said `running`. The longest seen was 2.4 s.
If the root's whole host is frozen, collector included, it takes up to 3.8 s, since that collector's last file counts for 4 s.
The former was so in 1 or 7 of 8 pauses, in each of 6 runs. In the control the run is on one machine, whose collectors are asked directly, and it never was.

**Cause,** as read from the code: a job's collector rewrites its status file once a second (`show_status_until_released` in src/store/collector/in_job.cpp). That comes on top of the 1.2 s after which a root counts as silent, and the heartbeats' ages in the file do not grow meanwhile.

**Test.** `test_status_of_a_job_tells_of_a_paused_root_within_two_seconds` in `tests/e2e/known/test_runtime_faults.py`, which is expected to fail.
