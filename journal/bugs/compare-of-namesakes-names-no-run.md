# compare-of-namesakes-names-no-run

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Two runs have one name, as a requeued job leaves them, and are compared as `NAME@ID`. The text reads "1.0 ms on average in 0 to 49, and 1.0 ms in 0 to 49", as if for two windows of one run.
JSON has the same `run` on both sides.

**Cause,** as read from the code: `compare_text` in `src/query/commands/compare/compare.cpp` tells two runs by their names, and the sides carry no selector.

**Fix.** Each side then has its `selector`, which the text gives.

**Test.** `test_compare_tells_two_runs_of_one_name_apart` in `tests/e2e/test_experiments.py`.
