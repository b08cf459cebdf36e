# baseline-comes-during-a-survey

Fixed. Found by a model, in one of about 1,000 generated jobs with faults.

**How it showed.** Just after an agent's restart, 17 delays of one rank in 15 were saved as those of all ranks.

**Cause.** The new agent had no baseline yet, so its peers answered with their runs' whole lengths. The baseline came before those answers, which were then read as time beyond it.

**Fix.** A run is judged with a baseline only if it was asked about with one (`Walker::end_work`).

**Test.** None that is kept. The job came from a throwaway driver, and was run again with the fix. The storms of `NeverOrdinary` can reach this, but no seed of theirs is known to, and three small scenarios that were written for it did not.
