# The known issues that had no test

The README listed 17 lines of them. A model tried each, on four cores of a busy machine. Those that repeated have a page in [bugs/](../bugs), and a test that is expected to fail:
13 in virtual time, and 12 on real processes. None turned out to be gone. The rest are here.

| Report | Verdict | Why, or what was tried |
| --- | --- | --- |
| A long turn of lastin's and a hog share a core, and some of either's time is put on the other. | Not tried again | Its rate of 1 to 3% was measured with an agent that was changed to spin: [hog-put-on-lastin](../bugs/hog-put-on-lastin.md). No way is known to force such turns from outside. |
| One Open MPI job in over 3,000 ended at its start. | Not reproduced | 727 jobs of two ranks, twelve at a time, all ended well and had a run. Half of them shared Open MPI's session folder. That is too few for such a rate. |
| Some bounds are passed in silence. | Not tried | [bounds/](../bounds) gives each, from a reading of the code. |
| A night's ranking over several barriers can take over a second. | A limit | The answer is right, and speed has no test. It is now among the README's limits. Not run. |

## Tries that showed nothing

| Bug | Try | What did show it |
| --- | --- | --- |
| [long-cycle-hides-a-delay](../bugs/long-cycle-hides-a-delay.md) | Periods of 2 and 5, which the report gave | Periods of 3 and 4 |
| [unequal-tiles-hide-a-delay](../bugs/unequal-tiles-hide-a-delay.md) | Tiles of only two sizes, or a step with no other work | Tiles of four sizes, beside as much even work |
| [brief-spell-in-series-has-a-low-gain](../bugs/brief-spell-in-series-has-a-low-gain.md) | Two slow nodes, in spells of 16 to 400 steps | A third that is as slow, further off |
| [background-transpose-blames-a-link](../bugs/background-transpose-blames-a-link.md) | Ranks that sleep in their waits, and `MPI_Ireduce_scatter` with no throttle in 7 of 8 jobs of three ranks. At 100 Mbit/s the control names links too, since that is no healthy network. | Spinning ranks at 1 Gbit/s, with several exchanges before each sum |
| [lost-cores-hide-a-full-queues-delay](../bugs/lost-cores-hide-a-full-queues-delay.md) | Hogs that took a sixth of each core gave 0 to 5 of 200 delays, too few for a test. | Hogs that take over a quarter |
