# A real ocean model as the yardstick

Our own test programs have the shapes that we thought of. So each change to the recorder is also tried on
ROMS (January 2025), a Fortran model that nobody here wrote, on its upwelling case. It is built with
gfortran 12 at `-g -O2`, Open MPI 4.1 and NetCDF, and runs unmodified on eight ranks, in 2 by 4 tiles.

| Input | Grid | Steps | A step takes | Output every |
| --- | --- | --- | --- | --- |
| Small | 16 x 32 x 16 | 1,000 | About 5 ms | 250 steps |
| Large | 160 x 320 x 16 | 120 | About 190 ms | 30 steps |

On the small grid a rank makes 3.8 million MPI calls in five seconds. Nearly all are halo exchanges: a
time step has about 1,270 each of `MPI_Irecv`, `MPI_Send` and `MPI_Wait`, and six allreduces, which come
together in `diag`. Rank 0 gathers the fields and writes them.

## With version 0.1.0

The machine was busy with other work, so the times here describe the records, not the slowdown.

**What was right.**

- The results kept their bits: every value in the history, average, diagnostic and restart files, and each
  step's printed energies, were those of a run without lastin. That held in all five runs.
- All 6,486 generations were saved.
- A rank that was stopped with `SIGSTOP` for 50 ms was named 48 times of 48, six times for each rank, with
  an excess of 49.7 to 50.6 ms. `top --by node` charged each rank 102 to 119 ms for its two stops.
- Call paths had the model's own routines and lines, such as `main3d:280 > step2d_mod::step2d:105`.
- The steps that wrote output led `top`, and named rank 0 in `wrt_his` or `wrt_diags`.

**What misled its user.**

| The modeller asks | lastin 0.1.0 says | The truth |
| --- | --- | --- |
| Was this step slow? | "Generation 3000 of world took 4.7 ms, 4.7 ms more than usual", with a cause of +46 us | It was an ordinary step. Five generations of six last 2 to 8 us, so "usual" is 3 us, and every time step is an outlier. The run has 837 causes for 1,000 steps. |
| What happened in step 250? | Nothing: it knows generation 1,626 | The model prints step numbers, and nothing leads from one to the other. |
| What does output cost? | On the large grid, a generation of 712 ms has a cause of +6.0 ms, and rank 0 "cost up to" 25 ms, 0.11% of the run | Output added about 520 ms to that step. The model's own timers put it at 1.3 s, 5.5% of the run. The write is hundreds of short ops, and only the worst is charged. |
| Why was the first output step slow? | Generation 126 of the large run took 393 ms: `step2d` on rank 5, +1.4 ms | That explains under 1% of the 207 ms beyond a usual step. |
| Where does an ordinary step go? | No answer. All the rows of `top --by node` add up to 1% of the run. | By the model's timers, 51% of the large run is the 2D kernel, and 31% is inside MPI. |
| Which rank should I report? | All eight are "recurring" | None of them: the run was healthy. |
| What happened to the stopped rank? | "A stalled relay", which "sat on a message for 50.3 ms" | It was stopped. An MPI job has no relays of ours, and its user says "rank", not "node". |

The text is also hard to read. An op's name has up to 200 characters and ends in the same
`mp_exchange_mod::mp_exchange2d:547 (before MPI_Irecv)` as most others, which is also the source line that
it gives. The part that tells two ops apart is in the middle. A line of `why` reaches 438 characters.

## With an agent for each host

Small grid, with the ranks, the agent and the collectors on the same eight cores, on a machine that had other work.

| | 0.1.0 | Now |
| --- | --- | --- |
| Slowdown with no core to spare, median of alternating rounds | 35% | 10% (rounds from -4 to 18%; a control read -3%) |
| Results keep their bits | Yes | Yes: all four files, and 1,001 printed steps |
| A rank stopped for 50 ms is named | 48 of 48 | 16 of 16, with 48.9 to 52.3 ms |
| Generations saved | 6,486 | 6,486 |

The slowdown is far from 2%, and the rounds are too noisy to say more than that. At 750,000 calls a second a rank, the wrappers' 63 ns
are up to 5% by themselves, and lastin's own threads hold some rank's core 6.5% of the time. Run in turns with a plain job, on a crowded machine, it was 18% slower, and 10% under TALP. [agent.md](agent.md) has the parts.

**What it now tells its user.**

- It finds the time step by itself: the model's 1,000 steps, begun at `diag`'s first allreduce. The output after step 250 is in step 251.
- A step is compared with the usual step, so an ordinary one reads "Nothing in it took unusually long".
- `profile` says where an ordinary step goes: here 31% to messages, and 11% to the 2D kernel's longest stretch. Load balance is 93% on a calm
  run, as by TALP.
- Names lead with what ran: `step2d_tile:586-1379 (mp_exchange2d to mp_exchange2d)`.

**What still misleads.**

| lastin says | The truth |
| --- | --- |
| Steps 1 and 2 lead `top`, at 134 ms and 1.3 s, with "a wait of unknown cause" of 12 and 45 ms. | They hold the model's start-up and its first output. Most of the time is not explained. |
| Of an output step's excess, a third is rank 0's, and the rest is of all ranks. | Some of the rest is short waits for rank 0, which the walk passed over. |
| `profile --by op` has over 470 rows. | The modeller thinks in about twenty routines. Nothing sums rows by function. |
| A rank that shared its core with other work is "always slow". | The machine was, not the rank. |
| With no core to spare, 3% of steps are slow. | They are: half of them through lastin's own work. The aim is under 1%. |

## The model's timers as regions

Two lines in ROMS's `wclock_on` and `wclock_off` turn its timers into regions, and 450 rows of `profile` into 50. At first every ordinary step then had a
cause, such as a corrector that "took 2.3 ms and usually takes 124 us". A region's edge was known only by its name and its return address, which was the
same for all timers. So all stretches of a region between two halo exchanges shared one baseline. An edge is now known by its whole stack, as a call of MPI is.

## Finding a stop by the model's own step number

ROMS prints line N when step N is done. So a rank that is held while N - 1 is the last line is held in step N, and no record is needed to know that.
Each rank in turn was stopped for 50 ms at a random moment, with lastin on the ranks' eight cores and other work on the machine. Then `lastin why step N` was asked.

| Input | Runs | Stops | The cause of step N | Its excess | The others |
| --- | --- | --- | --- | --- | --- |
| Small | 6 | 288 | 286 | 47 to 60 ms | Two were the cause of step N + 1 |
| Large, for 120 steps and for 60 | 2 | 32 | 31 | 39 to 70 ms | One was a further cause of step N |

- The results kept their bits in all eight runs: every value in the four files, and every printed line of energies. No generation was dropped.
- Each of the 317 had the state `stopped`.
- lastin's step numbers are the model's, with no offset. But lastin begins a step at `diag`'s first allreduce, and the model prints its line after the sixth.
  A rank that is stopped between the two is in the model's step N and in lastin's N + 1. Both stops that were named a step later fell at that edge.
- The further cause fell in a step that wrote output and took 1.9 s more than usual. The output led, as it should. The stop was the sixth cause, summed with that rank's other pauses.
