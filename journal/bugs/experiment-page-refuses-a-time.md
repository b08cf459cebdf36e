# experiment-page-refuses-a-time

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** A time such as `+0.4s`, typed at the top right of an experiment's page, leads to no step. `why --at` takes it.

**Cause.** `web/src/experiment/ExperimentPage.tsx` takes any text for a number.

**Fix.** The route `at` takes a pattern, and the page asks it about any text that is no number.

**Test.** `test_a_time_leads_to_a_step_of_an_experiment` in `tests/e2e/test_viewer_experiments.py`.
