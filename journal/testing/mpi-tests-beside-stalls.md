# The MPI tests beside stalls

A model ran the MPI end-to-end files and schedules on three to seven cores of a saturated machine, most of them once or twice, and not each in every build.
Beside many runs a real-time thread took a core for 2 to 47 ms, three to eight times a second, or the ranks spun in a signal handler, which their CPU clocks count.

| What failed | Why | Now |
| --- | --- | --- |
| An output had no stack | [Lost time slices made a habit](../bugs/rare-op-has-no-state.md) | Mended in the probe |
| A rank that loses its core | [The witness missed a stall](../rate-tests.md) | It times the whole op |
| A cause older than the rings | Two other ranks were charged 211 and 184 ms off their cores, ahead of the delay of 100 ms | The delay must be listed, and the witness must show half of each larger cause |
| `test_mpi_accounts.py`, three cases | The other ranks were charged 240 to 1,060 ms, over a fifth of the cost. The test had no witness of what they lost. | [It has one](margins.md) |
| A stopped rank behind a full queue, under MPICH | With other tests on its cores, the stop was listed, but after 58 ms of `unknown` | Open. Seen only on shared cores. |
| `test_mpi_grown_calls.py` | In one job on shared cores, generations of 50 ms had quartiles of 54 and 95 ms, and none of eight delays of 20 ms was a cause. | Open. Seen only on shared cores. |

The last is a miss of the product's. The likely reason is that an op's baseline learns lengths that include its waits for a core, so that its limit
grows, although those waits are known and charged apart. That was not tested.

## After the work on the cost of walks

A model made 133 runs of the gate's tests, from about 35 files and all three builds, on eight cores of a saturated machine. A real-time thread took one of those
for 10 to 50 ms, about four times a second. That shows as queueing, and not as steal. Timed files had four cores each, and the rate tests of `test_mpi_causes.py` did not run. Three runs failed:

| What failed | Why | Now |
| --- | --- | --- |
| Step numbers that jump, under ThreadSanitizer | The product. An agent fixes how far it will read arrivals, then reads its clock, and then takes the marks up to that time. After a stall between the first two, a step looked complete although its arrivals, or the next step's, were unread. It then lost its generations. Any test of marked steps could fail so. | Only a mark from before the arrivals were fixed completes a step. `AStallInTheMidstOfAnAgentsTurnLeavesEachStepItsGenerations` fails without that. |
| A rank that loses its core, under AddressSanitizer | Rank 0 was charged 2.1 ms in the job's first sum. The witness saw it lose 0.8 ms, and rank 2 lose 4.2 ms, of which it was queued for 0.3. Either rank 0 waited there for rank 2, and the record is wrong, or it spent that time on its CPU clock, which the witness does not read inside a call. | Neither: [an earlier loss was counted again](../bugs/look-up-put-on-the-rank.md). Mended in the probe. |
| A communicator made in every step | The agent's memory peaked at 30.9 MB, and the limit is 30. The guess, a backlog after a stall, was wrong. | [Mended in the agent](margins.md) |
