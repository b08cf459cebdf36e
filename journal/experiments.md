# A chain of restart jobs as one experiment

A long simulation is dozens of batch jobs. In any one of them a one-off delay can outweigh a host that is slightly slow in all, so no job's ranking shows it.

## Design

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to read many runs | Ask each job the ordinary query, and add up the rows | One source over all logs. Baselines, totals, clocks and placements are all per run, so every query would change. Not built. |
| A step that ran twice | Both count, and `runs` says what the repeats cost | Only the later one. That hides the slow steps just before a crash, and rows no longer add up to the time spent. |
| Ranks in jobs of other sizes | Kept apart | By number alone: rank 3 of 4 and rank 3 of 6 have different tiles. |
| Marks that begin at the same number in every job | They read as repeats | Counting on if the earlier job ended well. Written, and taken out before it was run: a guess would replace the model's own numbers. |
| Order of `profile --by host` | Work over that of the same jobs' mean ranks | The sum of work favours hosts that were in more jobs. The share of time at work was tried: in the test's chain it put a host of one well-balanced job ahead of the slow one. |
| Where the user and job id go | The label of the set-up's piece of totals | The run's own row, which would have them from the launch on. But 0.2 could then not decode that row. The price is that an MPI job which is killed in its first second has neither. |

## Trials

Forty simulated jobs of 128 or 256 nodes, 16 to a host, with 200 steps of 20 ms. In each, a random node of one host needed 0.6 ms more a step, and a random node elsewhere 200 ms once.
That host led none of the 40 rankings. It leads the chain's with 4.8 s, as injected, ahead of 1.6 s. On one core `top`, `profile` and `export --by rank` take 0.15 s and 11 MB, and `why` 0.05 s (one run each).
`profile --by host` also has it first, but only by 1.001, since one rank of 16 is slow.

Debian's LAMMPS, as five jobs from its own restart files: one whole, one killed, one of that name that failed to read its file, one more of that name, and one on half the ranks.
The failed one is left out, and the others read as 7,975 steps. LAMMPS marks no steps, so the 980 or so that ran twice cannot be told, and the guess counts one or two too few in each job.

Reading the stores of released versions with `'*'` showed runs of the runtime and of MPI taken for repeats of each other. Those of another kind than the newest are now left out.

An op is booked in the window in which it ends. `export --by rank` first moved a window's surplus only into the room of the window in which the op began.
With ops of 10.8 s, in 3.7 simulated hours of 256 nodes, rows then held up to 1.8 times their length. It now carries the surplus back from the last window. Those 479,000 rows take 0.5 s and 61 MB.
It also took the surplus for work wherever a window had more work than waiting, so a wait of 200 ms across a window's end read as work. It now goes by the longest run or wait, as `profile` does.

## Left undone

- Ops are matched by their whole names, so a rebuild that moves lines parts them. Matching without lines, as `compare` does, would merge two calls in one routine.
- The viewer's page has no chart over all jobs, no choice of component, and does not follow a live job.
