# step-at-flips-between-components

Fixed. Found by the generated jobs of `tests/less_evidence`, on their first runs.

**How it showed.** Two components of one size make the named call at one pace. After a kill or an agent's restart, `--step-at` gave the other one's steps.

**Cause.** The one with more counted turns was taken, even by one.

**Fix.** Of those within a quarter of the most, the first by name is taken.

**Cost.** A stored run of such components may now give the first one's steps. `--component` chooses.

**Test.** `coupled/killed/steps` and `coupled/restart/steps` of `tests/less_evidence`.
