# viewer-compares-a-range-that-a-job-lacks

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Zoomed in on a job of a chain, "Compare runs" gave an error.

**Cause.** The range is kept for both runs, and the job before has other steps.

**Fix.** If either run has nothing in the range, the view drops it and compares both whole.

**Test.** `test_a_comparison_of_two_jobs_lets_go_of_a_range_that_one_lacks` in `tests/e2e/test_viewer_experiments.py`.
