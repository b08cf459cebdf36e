# A hung store kept the launcher from exiting

Fixed. Found by a model testing 1593be0.

**How it showed.** The nodes had ended, and the launcher stayed until the file system went on.

**Cause.** It wrote its note, and read and removed the job's folder, on its only thread.

**Fix.** A child process does that (`job/launch/aside.h`), and is left behind if it is late. One tries the folder at the
start too. The wait for a killed local collector is bounded.

**Test.** `test_a_launcher_ends_although_a_call_into_the_store_never_returns` in `tests/e2e/test_hosts.py`.

**Cost.** Two forks a run. A store that takes over 10 s to answer at the start is not used. One that hangs just after
that trial, or only on other hosts, can still hold up the start.
