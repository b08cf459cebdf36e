# viewer-forgets-the-experiment

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Two jobs take steps 1 to 200 and 191 to 400. The experiment's step 195 has no word of the first job. From its step 150, step 300 reads "There is no such step".

**Cause.** `ToStep` in `web/src/experiment/ExperimentPage.tsx` goes on to one job's page, which knows nothing of the experiment.

**Fix.** A step's link keeps the pattern, if the job numbers its steps as the experiment does. Its page then names the other jobs that ran it, and a typed number goes by way of the experiment.

**Test.** Two in `tests/e2e/test_viewer_experiments.py`.
