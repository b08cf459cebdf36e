# A job's collector that crashed at its start was restarted for ever

Fixed. Found by a model reading 535f446.

**How it showed.** A new process, and perhaps a core file, every 0.8 s.

**Cause.** The warden counted exits, but no signals.

**Fix.** The signals of a fault count too. A kill from outside still does not.

**Test.** `test_a_jobs_collector_that_crashes_at_each_start_is_given_up`.

**Cost.** None.
