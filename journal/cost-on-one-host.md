# What one full host pays

## The problem

With 24 ranks on 24 cores of one host, at about 400 sums a second and ten exchanges before each, the slowdown had read 4.9% at 4885796 and 8.7% later.
All figures here are from idle virtual machines of 32 cores, and runs of about 4 s.

## Old against new

By each thread's `schedstat` over 2.5 s, in three runs of each, taken alternately:

| | CPU, ms a second, at 4885796 | At 18da905 | Times on a core a second, at 4885796 | At 18da905 |
| --- | --- | --- | --- | --- |
| Agent | 25, 31, 45 | 35, 15, 57 | 29 | 26 |
| Shipper | 4.5, 4.1, 3.9 | 5.9, 5.5, 5.0 | 34 to 35 | 33 to 35 |
| Three collectors and the launcher | 11, 11, 17 | 14, 13, 18 | 107 to 125 | 103 to 118 |

Three pairs of turns read 7.5% (5.7 to 10.3) for the old and 8.0% (3.3 to 11.4) for the new, so that did not reproduce the gap.
The shipper and collectors take about 3 ms a second more. The agent differs far more between runs of one build than between builds.

- **Surveys of peers are most of that spread.** A run has from under 64 to 15,000 of them, probably as its cores happen to differ in speed. With few, the agent mostly takes 14 to 24 ms a second,
  and with over 10,000 it takes 34 to 66. In the worst profile they were over 60% of its time, and 4885796 has them too.
- **Without them the profile is flat.** No function has over 6%. The largest read other cores' rings.
- **The median iteration is about 1% longer** than in a plain run: 2.39 ms for 2.36.
- **Most runs stand still twice for 13 to 26 ms in their first 0.2 s.** That is over a point of a run of 3 s, and nothing in a long one.

## Options

The time of a survey of 23 peers, in thousands of ticks. Each figure is one run's mean. The last row is from two machines, and the third only from the second of them.

| | Runs with over 7,000 surveys | With 300 to 900 |
| --- | --- | --- |
| Unchanged | 22, 24 | 52 |
| A ring that is asked often is read once into a list ([patch](alternatives/listed_work_runs.patch), on 70ba94b) | 26, 29 | 58 |
| Cheaper looks: no histograms zeroed for each peer, ranks found by offset, kept stretches searched from the newest | 18, 27, 30, 32 | 50, 52, 55 |
| Both | 13, 13, 14, 15, 17, 30 | 54, 59, 75, 91, 108, 108, 117 |

**Neither shows a gain by itself.** The cheaper looks were kept, since they only leave out work. The list was not: it saves two fifths where surveys are many, and can double their cost where they are few.
Over 18 runs each, the agent took 31 ms a second (17 to 66) without it and 28 (15 to 52) with it. With both changes, all 177,055 surveys in the agent's simulated tests gave the same bytes as before.

## Wrong guesses

- That searching the rings was most of a survey's cost, so that a list would remove it. Filling the list became a fifth of the agent's time, probably because each line must still come from another core.
- That giving a sixth of the ranks 40% more work would bring on surveys at will. The agent then took less time, in eight runs of nine.

## Next

1. Let a rank note its runs of over 8 us in a ring of their own. This model's surveys would then read one item for each exchange, and not all of its calls.
2. Split the turn over the host's cores. Even with no surveys, the agent alone holds a core for nearly 2% of the time.
