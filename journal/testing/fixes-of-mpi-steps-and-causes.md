# Testing the fixes of MPI steps and causes

A model read the changes to steps, causes, op names, `top`, reports and `serve` between b8ab7e0 and 25881ba. It ran small
Open MPI programs under the builds from before and after, with two to four ranks on four cores of an overloaded machine.
This page tells what 25881ba did. The first five finds were run again on a build with e19f1bc and 7c8236e, and then held.

## Finds

All are regressions: the earlier build was right. The first five also pass with the trigger left out.

| Program | What happens | Cause, as read in the code |
| --- | --- | --- |
| Two members of an ensemble, each on its own communicator, mark 120 steps of 5 ms. Rank 1 is 150 ms late in step 61. | `step` ends at 60. Step 61 and 30 to 60 more are in no log, and read `pending`. 3 runs of 3. | `follow_marks` counts marks by the earliest rank's time, so a member that runs ahead looks like steps without a collective. |
| Each marked step has a sum in a row of ranks and one on the world. With `--transport udp`, all agents are stopped for 3 s. | The rest of the run is `step2`, at times on the row. 4 runs of 5. | After a backlog, one barrier's records come more than `kLatestRecordNs` ahead of another's. |
| The same, but the world's sum pauses for 15 steps of 200 ms. | `why step 210` exits 1 with "bad optional access". `list step` calls saved steps `pending`. | `why()` answers from the later log, and its callers keep the earlier `Source`. |
| A model in a shared library calls MPI six frames down. Its driver calls `model_run(1, 60)` and then `model_run(61, 200)`. | 140 steps, and step 150 reads 90, with no doubt shown. A first step outside the loop shifts numbers by one. | `path_label` holds the driver's line, so one call becomes two. |
| A check on the world in each of 200 steps, and `write_output` on a duplicate of it at fixed model times, with an adaptive time step. | The 20 outputs are the steps. A doubt is shown. | `best_of` takes runs of varying length for a solver's, whatever the outer call's name or work. |
| A cheap diagnostic sum in every second or fourth of 100 steps, or in every third on a duplicate. | 50, 25 or 33 steps. A doubt is shown, and the manual tells of it. | `ends_stages`. |

## What held

- Marks up to `LONG_MAX`, in strides of 1,000 and more, with a stray leap, and with ranks that count apart.
- One agent stopped for 3 to 4 s, with marked steps and with a solver on its own communicator. That solver's delays are now in their own step.
- One delay in four shapes of coupled model was named in its step, and charged once.
- Dozens of older runs read as before in `top`, `why`, `list` and `profile`, but for the intended changes to `top` and `--step-at`, and a few excesses that moved by 0.1 ms or less.
- Of 18 earlier finds on MPI causes, 16 held at once. `rare-loop-all-alike` failed while other jobs shared its cores, and held on a rerun.
  `suspended-job-blames-a-rank` failed twice on its limit of 1 s, which load alone can reach. In five more runs no rank was charged the 3 s stop, and the earlier build charged one in two of five. Rerun it on a quiet machine.

## Changed tests

| Test | As strict as before? |
| --- | --- |
| `test_step_numbers_may_jump_as_far_as_a_long_goes`, `test_many_barriers_do_not_multiply_by_the_readers` | Stricter. |
| `steps_fixture.h`, the simulator's scenario and probe, `tests/agent/*_test.cpp`, the sabotage patch | Yes: they add cases or follow a rename. |
| `tests/mpi_sim/judge.cpp` | Looser, as the new walk needs. A cause may be any delay of a non-member on the true path before the previous trigger. Nothing bounds how far back, or checks that an earlier generation was not charged it too. |

## Leads

- A plain loop whose first step is slowed by load says "each number is one too high" of numbers that are right. Seen once.
- Marked steps that change their communicator every 20 steps fill nine logs, and the run's last lines then count 60 steps of 300.
- After the new build had recorded step numbers near 2^63 in a store, the earlier build's jobs found too few collectors in it. This was not tried apart from load.
- Read but not run: `serve` out of descriptors, the size of reports, `awaited_team_call`, and `more_runs_charges` on a healthy solver whose iterations vary. MPICH and Fortran were not run.
