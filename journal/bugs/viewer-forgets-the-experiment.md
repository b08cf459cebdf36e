# viewer-forgets-the-experiment

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Two jobs take steps 1 to 200 and 191 to 400. The experiment's step 195 has no word of the first job. From its step 150, step 300 reads "There is no such step".

**Cause.** `ToStep` in `web/src/experiment/ExperimentPage.tsx` goes on to one job's page, which knows nothing of the experiment.

**Test.** `test_a_step_that_ran_twice_names_its_other_job` and `test_a_step_of_an_experiment_leads_to_those_of_its_other_jobs` in `tests/e2e/known/test_viewer_words.py`, which are expected to fail.
