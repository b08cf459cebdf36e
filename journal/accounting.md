# Accounting for the whole path

## The problem

`top` charged only runs that were beyond eight spreads of the pooled median. A node that was 800 us slow under 500 us of jitter
cost 4.7 ms where it had added 1.6 s. A phase that tripled over 100 s was "about as long as usual", since the baseline followed it.
No command said what share an op took.

## Where to find standing excess

| Option | Why it lost or won |
| --- | --- |
| Live: each node tracks its own usual, and a walk charges that less the pooled median | Not built. The pooled median is told only when it has moved by a quarter of a spread, and is 0.4% coarse: under 800 us of jitter that is 50 + 32 us, as large as the 80 us of a node that is 1% slow. It is also seconds old, so during drift every node looks slow. And an MPI agent sees one run of an op every second or two. |
| At the query: nodes' totals say who is slow, and the path's sums say what that cost | Chosen. It compares nodes at the same time, uses every run, needs three additions an op, and is one piece of code for all probes. It costs a reading of the totals for each query. |

A slow node is charged the lesser of its excess over all its runs and its excess on the path. The first alone would charge delays
that were hidden, and the second alone all the jitter of a node that was last by chance. Runs on the path times the mean excess was
rejected on paper: it halves the charge for a spell that fills half a slice of time.

`top` measures from the median node, and `imbalance_ns` from the mean. With one slow node of two, the mean would charge half of what
mending it gains. The mean is what LAMMPS and TALP use.

## The path's sums

A root sums its path into windows, less the causes' excess, which the summaries have exactly. A query takes the windows inside its
range, and reads the records at the two ends with the same code. Taking those ends in proportion would have put a rare phase into
steps that never ran it.

A walk at first carried all its sums from host to host. A simulated generation with 16,000 call sites on alternating hosts then
did not end in a minute. It now carries 96 at most, and the test takes 3 s.

Totals were first sent lazily. The census that ends a run counts a lazy message as received but not as sent, so no run ended.

## Peers on the task runtime

Without asking peers, a ramp on all nodes was charged to whichever node was on the path. Of 235 culprits in 70 random workloads, 13
were charged less than mending them gained, and 46 of 57 clear leaders ranked first. With it, 1 and 54.

A baseline follows a shift after two whole reports, and not one: a report can hold one node's runs alone.

## Ranking by gain

By cost alone, a clear leader came first in 211 of 234 random workloads. The node that outranked it was truly slow, but had another close
behind it. No record has a path's slack, but the totals show each node's excess, and the path how much of it was hidden.

| Option | Why it lost or won |
| --- | --- |
| Lower "up to" to the gain | Not built. Eight equally slow ranks of one host would each read zero. |
| Sort all rows by the gain | Not built, for the same reason: they would rank below a healthy rank's hiccup. |
| Estimate the gain, and move only the best to the top, unless it is under a sixteenth of what it passes | Chosen |

| `query/costs/shadow.cpp` | Seeds 0 to 279 | Seeds not seen before |
| --- | --- | --- |
| A rival's hidden excess is shared among the charged nodes, by their runs on the path | 231 of 234 | |
| A rare spike beside it hides no more than the rival's excess in that run | 233 | 557 of 565 |
| A node hides little more than its own excess, and rivals are also picked by hidden excess alone | 232 | 826 of 833 |

The misses that were looked at are two slow nodes in series that hide a third, or drift that a slow node of another component hides.

Three of the four charges that were below the gain were drift beside a slow node: the baseline lags, so that node's causes held the
drift too. The query now moves it back to the op, which mended all three.

## A slow node that is seldom on the path

Among 4,096 processes on 32 machines, the node that was always 1 ms slower came 115th in `top`, as `recurring` and with no standing excess.
The simulator showed the same on 512 nodes that pause at random. We first suspected the floor of 0.02%. In fact its cost was right: the machines'
stalls hid it in 99% of steps. And its few runs on the path were causes, which `standing_ns` leaves out. So nothing in `top` measured how slow it was.

| Option | Why it lost or won |
| --- | --- |
| Charge all its runs | Not built. It would rank first, and mending it would gain a thousandth of that. |
| Sum each slice's surplus, less its causes, as the charge does | Not built. A node's hidden one-off delays would count, and its usual runs that were causes would not. |
| `all_standing_ns`: its median slice's surplus, times its runs. The leader is named under the table if it was mostly hidden. | Chosen. It is not part of any cost, so no ranking moved. |

## Where most nodes are slow

Standing excess was measured from the lower median. That was right for two slow nodes of four, but three had no row, though mending any one gained 40 ms of 8 s.

| Option | Why it lost or won |
| --- | --- |
| Measure from the quickest node | Not built. One tile that is mostly land would charge the other ranks with all of their ocean. |
| From the lesser of the median and the mean | Not built. One very slow node would lift the mean again, and jitter would move the figure in healthy runs. |
| From the median, less the share of each node that is six standard errors quicker | Chosen. It is the design's average node where that is lower, and nothing moves unless a node is clearly quick. |

| `bench/culprits.py`, with nothing tuned on it | Undercharged, before | After | Leaders ranked first, before and after |
| --- | --- | --- | --- |
| `--fault most`, seeds 6000 to 6099 | 112 of 1,537 | 6 | 90 of 95 |
| Seeds 2000 to 2999 | 11 of 3,469 | 8 | 826 of 833 |

200 healthy workloads had no row. Beside a tile of land, the other ranks now share what even loads would gain.

## What is missed

A node that is no slower than the average one is not charged, although speeding it up can gain time if it feeds a slow neighbour. Nor is it seen
that all of an op's nodes were slow from the start ([figures](../docs/benchmarks.md#where-the-time-went)).

## Two tests that passed by the phase of a timer

Reporting series with no baseline apart from the others moved the moments at which nodes report, and two simulated tests failed. Both faults were older.

- A change on all nodes is to be typical after 8 s. Each level of the tree could hold its children's runs for a whole period of 2 s. A node in between now
  forwards them within 0.5 s. The root does not hurry, since it forgets by the count of its reports. Hurrying a node whose own runs have shifted was set aside
  for the same reason: a root that is always slow would soon have made itself typical.

  | Seconds until typical, as the change begins at different moments | 16 nodes | 256 nodes |
  | --- | --- | --- |
  | Before the reports were split | 6.4 to 8.2 | 9.4 to 10.6 |
  | After | 7.4 to 9.2 | 9.4 to 10.9 |
  | With forwarding | 5.9 to 7.7 | 6.9 to 8.2 |

- A node was always 0.8 ms slow, just under the threshold for a cause. With a slightly narrower baseline 156 of its 1,000 runs became causes, and `profile` moved
  100 ms of its 750 from imbalance to noise. The causes of a node that is known to be slow now count as imbalance up to that slowness.
