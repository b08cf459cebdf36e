# Routine stretches stay in the rank's ring

**Problem.** The agent copied every stretch over about 0.4 ms from every rank, with what each call awaited, and thinned all those lists in one turn.
A model with ops of 0.6 ms has 1,600 a second on each rank, and hardly any is ever looked at.

**Now** the rank sorts them. A stretch is copied if it is 1 ms over its mean, lasts 50 ms, or is among its op's first 16 runs or its first long one.
The others go to a ring of 8,192, which a walk or a survey reads for its own window. That is twice as many as the agent used to keep.
Only the wide lane has that ring. A thread that helps makes few long stretches, and the simulator's tests of overwritten marks keep their narrow lanes.

By `sim_mpi_host`, in percent of a core, for 128 ranks. These are single runs on a busy machine, with turns every 40 ms and every generation walked.

| Model | Copied | In the ring |
| --- | --- | --- |
| Ops of 0.6 ms | 10.4, and 24 ms in the longest turn | 6.8, and 4.6 ms |
| One op of 25 ms to a sum | 2.4 | 1.6 |
| Ops of 0.22 ms, which are not long | 7.2 | 7.6 |
| The same, but one op in 20 takes up to five times as long | 30 | **51** |

The last row got worse because every survey then asked every rank, and decoded the same calls again and again. Votes now use `kept_times`, which leaves out what calls awaited, and surveys stop early.

**Overwritten stretches.** One shows by its time, as an entry does. It was under 1 ms late, so a window counts as lacking marks only if it is shorter than 2 ms.
Saying so of every window would have turned the causes of long generations into `unknown`.

**Not built.** Copying a lane only once somebody asks for it: forty walks a second visit every rank anyway.
A model's prototype left only stretches of usual length in the ring, so a noisy job still had all its waits copied.
