# roll-call-makes-errors-fatal

Fixed. Found by a model testing 535f446.

**How it showed.** Under MPICH, errors that a program handled alone aborted it.

**Cause.** To ask the name service, lastin set the error handlers of the world and of self. In MPICH one that was never set follows the world's, and no call can unset it again.

**Fix.** A job with a store calls its roll there. Otherwise Hydra is asked directly, in the PMI wire protocol (`src/probe/mpi/name_service.h`).

**Test.** `test_mpichs_unset_error_handlers_stay_unset` in `tests/e2e/test_mpi_as_alone.py`.
