# experiment-link-opens-another-barrier

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Jobs on the runtime have the barriers `coupler` and `ocean`. The experiment's page lists step 60 of `ocean`, at 501 ms.
Its link opens "Generation 60 of coupler took 2.1 ms, about as long as usual".

**Cause,** as read from the code: `linkToStep` in `web/src/experiment/tables.tsx` leaves out the barrier. `firstBarrier` in `web/src/app.tsx` then takes the first by name, and the server had taken the one with most generations.

**Fix.** Each step of an experiment says its barrier, and the link has that.

**Test.** `test_a_slow_step_of_an_experiment_leads_to_that_step` in `tests/e2e/test_viewer_experiments.py`.
