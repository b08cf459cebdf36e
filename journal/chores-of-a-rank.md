# The system calls on a rank's own thread

**Problem.** A rank reads its CPU clock to find lost time, and pushes its alarm back. Between two stretches of work such a call is cold: 1 to 2 us on a quiet virtual machine, and 4 to 7 on a busy one.
With ops of 0.6 ms, each ended in a reading.

| Change | Calls on one rank in a run of 4 s, before and after |
| --- | --- |
| Long work is spared its reading if it is within 40 us of both of its last runs, and the latest lost no time. A long stretch no longer brings a second reading. The regular one comes every 8 ms, not 3. | Readings with ops of 0.22 ms: 1,696 and 1,310. Of 0.6 ms: 6,550 and 1,299. Of 2.4 ms: 1,799 and 970. |
| A long op's alarm also serves the exchange after it. | Alarms set with ops of 2.4 ms: 3,260 and 2,066. |

**All hosts at one moment.** These calls fell on multiples of the processor's counter, which is the same only within a host. A solver on 64 hosts would have paid 64 times.
They now fall on multiples of the run's clock, which each agent tells its ranks. That cannot be timed on one machine, whose hosts share a counter.

**One copy of a wrapper.** The call that ends long work fell back to a second, full copy of its wrapper, which was as cold as the first. It now calls one shared function.

Blocks of a model with and without the wrappers took turns within one run, on three ranks of a busy machine. These are percent, from two runs each.

| Model | Before | After | TALP | One reading and entry for each call |
| --- | --- | --- | --- | --- |
| 53,000 sums a second | 2.5, 3.0 | 3.0, 2.4 | 6.2 | 1.2 |
| Ops of 0.22 ms | 1.0, 1.0 | 1.0, 1.2 | 1.1 | 0.1 |
| Ops of 0.6 ms | 1.3, 1.5 | 0.9, 1.1 | | |

So only the spared readings showed. The shared function gained nothing that this could see.

The same on 24 ranks of an idle machine, in three runs that took turns with c366399d:

| Model | Before | After |
| --- | --- | --- |
| 40,000 sums a second, each with an exchange of eight messages | 3.6, 4.0, 4.8 | 3.4, 2.6, 2.8 |
| Ops of 0.22 ms | 0.78, 0.95, 0.92 | **0.90, 1.21, 1.19** |
| The same through 4 MB, from 8 more frames | 1.7, 1.5, 1.8 | **1.7, 2.2, 2.0** |
| Ops of 0.6 ms | 0.85, 0.84, 0.88 | 0.60, 0.84, 0.63 |

The middle rows read worse, by about one cold system call in each block of 3 ms. The blocks without wrappers look like long ops, whose alarm is now moved later, inside the timed block. That is a guess, and the wide ring is the other suspect.
In blocks of 20 ms on four ranks of a busy machine, it read 0.4 to 1.0 after, and -0.4 to 2.4 before, which settles nothing.

With cold caches, about half of what is left is in the kernel: 500 alarms and some 300 readings a second. The other half is spread over about 150 cache lines of code and data in each exchange.

## What failed, or was set aside

- **Pushing every 4 ms with the same latest ring.** The old alarm is then often the next timer due, and moving that took 7 to 13 us, against 1 to 2.
- **Comparing long work with its mean.** One early outlier would make later delays seem usual, and a lost core would be called work.
- **Sparing long calls.** A wait of usual length can hide any loss, which the next reading would put on a later op.
- **Learning of preemptions from rseq.** A model's prototype saved 0.06%. It does not see a hypervisor's stalls.
- **Unwinding once in `MPI_Init`.** A rank's first call takes only 0.1 ms. The 2 ms that a model had measured are the agent's.
