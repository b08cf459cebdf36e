# With two collectors away, `runs` calls a whole run `incomplete`

Fixed. Found by a model testing 1593be0.

**How it showed.** Before its status 3 it printed 0 saved and 100 pending.

**Cause.** What was not seen on two collectors was taken not to be on two.

**Fix.** Nothing is `pending` or `incomplete` in doubt, and a row that doubt could make false is left out.

**Test.** `Evidence.WithTwoCollectorsAwayNothingIsDeletedOrCalledIncomplete` in `tests/store/evidence_test.cpp`.

**Cost.** With two collectors away, `runs` may list nothing.
