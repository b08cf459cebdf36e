# doctor-ignores-store-variable

Fixed. Found by a model testing 535f446.

**How it showed.** `LASTIN_STORE` names a folder that cannot be written. `lastin doctor` says "Nothing needs to change" and exits with 0, and the next
recording cannot keep its store. With `--store` the doctor finds the fault.

**Cause.** `define_doctor` (src/cli/doctor.cpp) has a `--store` of its own in place of `add_store_options`, so it tries the working folder. By the
code it passes over `LASTIN_COLLECTORS` too.

**Fix.** The doctor declares `--store` by the function that all commands use. It has no `--collectors`, and so still takes no variable for them.

**Test.** `test_the_doctor_tries_the_store_that_the_variable_names` in `tests/e2e/test_sites.py`.
