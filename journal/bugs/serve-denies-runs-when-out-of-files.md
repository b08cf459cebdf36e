# `serve` says that the store is empty when it is out of descriptors

Fixed. Found by a model testing 1593be0.

**How it showed.** Under 1,500 requests at once, some got no runs with `doubt: null`.

**Cause.** As in [unreadable-job-hidden](unreadable-job-hidden.md), with EMFILE.

**Fix.** The same. Those requests now get 503. The owner got 401 when the look-up of
the peer lacked a descriptor, so that socket is now opened at the start.

**Test.** `JobDamage.AFolderThatCannotBeReadPutsTheListOfRunsInDoubt` in `tests/store/job_damage_test.cpp`, and
`test_the_owner_is_known_when_the_last_descriptor_goes_to_the_connection` in `tests/e2e/test_serve.py`.
