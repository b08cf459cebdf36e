# `delete` took a live MPI run whose first host was cut off

Fixed. Found by a model testing 535f446.

**How it showed.** The launcher ran and could reach the standing collectors, but the run was deleted after 25 s.

**Cause.** Rank 0 makes the run, so the launcher never connected for it.

**Fix.** The launcher looks for runs in the job's folder, and holds a connection to each collector for each (`job/launch/run_finder.h`).

**Test.** `test_a_launcher_keeps_a_run_from_being_deleted_until_its_scripts_job_has_ended`.

**Cost.** With standing collectors the launcher wakes each second, and forks for a look every 8 s. It cannot learn of a run whose first host does not share `--leftover-dir`.

**On the way.** At first the launcher held each run until its own end. A model testing that found that a script's dead run stayed `open`, and that its ended runs could not be deleted.
It now lets a run go once all that the script had running when the run was found has ended.
