# finalize-in-a-plugins-destructor

Open. Found by a model, testing the fixes of a rank's end. It is older than those.

**How it shows.** A library that is opened after `MPI_Init` makes five barriers and calls `MPI_Finalize` from an `__attribute__((destructor))`. The job exits with 0, but the run reads `failed`, with 50 of 55 generations and none dropped. A linked library's `on_exit` handler does the same. A C++ object's destructor does not, nor does a plugin that was opened earlier.

**Cause.** The loader runs the probe's destructor first, which ends the recording as that of a rank that left.

**Mended in part,** by another model. Under Open MPI a late rank also waited 5 s, as in [regress-finalize-in-a-handler-costs-5-s](regress-finalize-in-a-handler-costs-5-s.md). Such a rank now calls the meetings off in the same way.

**Not tried.** The recording could end in the preloaded library's last exit handler. That changes every `exit()` without `MPI_Finalize`: sampling would go on while libraries are destroyed, and a rank whose later destructor blocks or calls `_exit` would not say that it had left. There was no time to test that.

**Test.** `test_steps_in_a_plugins_destructor_are_recorded` in `tests/e2e/known/test_probe.py`.
