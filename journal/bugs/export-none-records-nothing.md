# Nothing was recorded under `sbatch --export=NONE`

Fixed. Found by a model testing 4885796.

**How it showed.** The job ran, and lastin said at its end that no call had been intercepted.

**Cause.** srun then passes on only Slurm's own variables. Hydra's `-genvnone` does the like.

**Fix.** Settings also travel as `SLURM_LASTIN_*`. The preloaded library, which srun loads too, adds `LD_PRELOAD` to the list in the variable and in the option.
It takes the option from srun's own `getopt_long`, so it works inside scripts and never touches the program's arguments. Hydra's lists are amended on the command line.

**Test.** `tests/e2e/test_prefix.py`, and with the real srun `tests/e2e/slurm_checks.py`.

**Rejected.** Setting the list to `ALL` would give the ranks variables that they do not have alone.
