# early-restart-loses-first-ops

Fixed. Found by a model testing 0.4.0, and fixed by another model.

**How it showed.** Ten steps of spin-up took 4.0 s of a 7.9 s run, and the agent was killed after step 13. All generations were saved, but `profile` gave the spin-up's op no time, and a later op 6.5 s for 3.0.

**Cause.** A successor's first window of the path claimed all generations from 0, though it held only its own. Readers passed over such a window only if they had taken an earlier one, and a barrier stores none before its 16th generation.

**Fix.** The window begins where the successor resumes the log (`ColumnRecorder::resume`). Readers fill what lies before it from the records, as they do any gap. Runs that are stored already keep their answer.

**Test.** `Recovery.AWindowOfThePathClaimsOnlyTheGenerationsThatItHas` in `tests/agent/recovery_test.cpp`. The tester's program now reads 4.0 s.
