# dropped-steps-inflate-shares

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: generations of an MPI solver are dropped here and there all through the run, so most steps are. The test uses `--buffer-records 200`; collectors that are too slow give the same reason code.
Two ranks that each cost 2%, in one step of 200, read "always slow" with shares of 55 to 90% each, or 100%. By `list`, the saved steps lost 2 to 3% in all. A row's `worst` can be a dropped step.
It failed in 3 of 3 runs; the control, with the default buffer, passes.

**Cause,** as read from the code of that commit: `generations_causes` (src/query/commands/top/top_costs.cpp:186-207) sums the causes of all saved generations, also those in dropped steps. `add_charges` and `cost_json` hold that against only the saved steps' time and number.

**Fix.** Where steps are dropped, the causes of their generations count only in proportion to the time of the saved steps.

**Cost.** It is an estimate: a delay in a dropped step still counts in part, and `worst` can name that step.

**Test.** `RanksOfARunWithMostStepsDropped` in `tests/query/unfinished_runs_test.cpp`.
