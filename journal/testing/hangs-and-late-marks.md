# Testing hangs, late marks and gains

A model that had not written them tested c23dbb4, 5c3679a, 854dd26 and a7126c9 on 42 jobs of four Open MPI ranks. Their work was sleep, and up to four
jobs shared four cores. The truth was each program's own log, and for a gain a plain run without that work. Each find was seen at least twice. The rest ran once.

## Found

[hangs.md](../hangs.md) has what was done about the first three.

1. **A false deadlock.** Rank 2 is an output server: it sleeps for 2 s, calls `MPI_Iprobe`, and repeats. Rank 3 waits for its `MPI_Bcast`. Ranks 0 and 1
   end their loop, send it the last message and enter a barrier of the world. `status` then says `with ranks 0-3 waiting for each other`, though rank 2 is
   asleep and its message has been sent. The job ends well. Naps of 0.2 s were fine. By reading, `LaneTail::polls` takes any failed poll in the later half of the
   stillness for a wait.
2. **An idle server that waits outside MPI is a hang.** Rank 2 looks for a file every 0.1 s, and rank 3 waits for its `MPI_Bcast`, while ranks 0 and 1 take their steps.
   `status` and `watch` say `stood still in ranks 2-3 ..., held up by rank 2`, and `runs` keeps that if the job is killed. That fits the manual's rule, and the calls
   cannot tell it from a hang. But it leads to the next.
3. **`watch` misses a second hang.** After it had told of ranks 2-3, idle as above or really hung, rank 1 stopped for good. The whole job stood still for 6 s, and
   `status` named both culprits. `watch --stalled 4s` said nothing more. `RunWatch::new_hang` compares only times.
4. **Rows that take long turns to mark are counted apart.** A 2 by 2 grid has a sum on each row and `MPI_Sendrecv` between the rows. Rank `(n - 1) / 25` marks step n of 100.
   lastin reports 50 steps, with no doubt. Step 50 took 10 ms, and reads 678 ms, as a loop that "ran 51 iterations". Step 70, which was slow, reads `pending`.
   The same marks with a sum on the world were right, and so were rows in which rank `n % 4` marks.

## What held

| Kind | Cases | Result |
| --- | --- | --- |
| Idle for 9 s | A server in `MPI_Recv`, with a wildcard, or polling; spare ranks in a barrier, in `MPI_Finalize` or asleep; two such jobs killed | No hang in `status`, `watch` or `runs` |
| A long step that ends | 2.8 s beside idle ranks; a server's writes of 2.5 s | `status` names the rank meanwhile. `watch --stalled 4s` is silent, and nothing is kept. |
| Real hangs | A part's stuck rank; its deadlock; one that spreads; one with a pause of the others; beside heartbeat threads; beside an idle server | Each told once, with the right ranks, and kept after the kill |
| A slowdown | Rank 2 takes 35 ms for 20 from step 501 | Told once, with that rank. Its range begins with its window, at step 438. |
| Marks | After a set-up loop of 7 s, on all ranks, one, or in turns; in turns; rows; rows and columns; an ensemble | 100 steps, and both delays at the right step and rank. Of the ensemble, only the first member's was read. |
| Guesses | Rows; rows and columns | The same. With a sum on the world in every fourth step, 25 steps and a doubt. |

| Gain | lastin | Plain runs |
| --- | --- | --- |
| Two components side by side | 0.61 s and 0 | 0.62 and 0.01 |
| In sequence | 1.8 s and 1.2 | 1.83 and 1.23 |
| A slow root | 1.20 s | 1.21 |
| A model and its output server | 1.6 s and 0 | 0.63 and 0.02 |

The last model had 1 s of set-up with no call between it and the first step. lastin counts that as the step's work, and the plain run kept it.

Several hosts, MPICH, an agent's outage, `recover`, `watch --exec` and its `silence` were not tried.
