# The runtime within a host

## The problem

Every process of lastin's runtime was a host of its own. Two nodes that read the same clock were told apart only from 5 to
10 us, and a barrier of 16 took 69 us where Open MPI takes 2.3 through shared memory. Two things have been done: one clock,
and rings under the existing tree. The runtime and the C API **do not run on the MPI agent**: [below](#the-runtime-on-the-agent) is what
they share with it, and why not more. Combining in shared memory is designed, and not built.

## One clock

Each datagram within a host carries a hash of the boot id and the time namespace. An edge whose ends agree takes
`Bracket::of_one_clock()`, and sends no readings or transmit stamps. It is a fact of the edge and not of the address table, because a
wrapper can put one node in another time namespace after the launcher has made that table. It also keeps the logic in `Edge`, where the
simulator runs it. The same host is required as well: machines restored from one snapshot have one boot id.

[benchmarks.md](../docs/benchmarks.md#who-was-last) has the accuracy. In the simulator 0.5 us is always told apart. On real processes it was at first 95%,
since the runtime reads its clock some tenths of a microsecond after the driver has read the true one. That return path is cold after a sleep.
The difference between two nodes' lags, in ns, over about 1,000 generations each on a busy machine:

| | Median | 90% | 99% |
| --- | --- | --- | --- |
| As it was | 130 | 481 | 1,022 |
| The runtime reads the counter first, and converts later | 39 | 350 | 871 |
| The driver's last spin is a tail call (kept) | 89 | 240 | 481 |
| Both | 71 | 380 | 801 |

The last row shows how noisy these are. The counter would cost each op two more readings for no clear gain in the tail.

What was cold was the code that the op returns to, which no choice of clock can help. The driver now fetches it during its last spin.
Pairs 0.5 us apart in which the later node stood alone, in runs that took turns on 8 cores:

| | Before | After |
| --- | --- | --- |
| The counter is read inline at the return (8 nodes, 4 ms steps; not kept) | 93.3 to 96.3% | 93.2 to 97.5% |
| The driver prefetches its return address (2 nodes, 8 ms steps; kept) | 93 to 95% | 98.7 to 99% |

That mends the placing of the arrivals, not the profiler: a program's op still ends when it has returned. The test first held the
share to 85%, since it was 94% on a machine with five times its cores' load. It now runs alone, in `test_full_size.py`, and holds 95%. Under AddressSanitizer it is 69%, so the test is left out there.

The price is at gap 0: brackets used to report both nodes, and now only about half of such pairs are within the default `--tie-us` of 0.1.
Widening each ready time by the lag would bring those ties back, but a window that holds nearly all of them is itself over 0.5 us.

## Rings

Datagrams go unchanged through a ring for each sender (`net/datagram_ring.h`, `net/shared_port.h`). So the lanes, the failure detector and
all that the simulator runs are the same, and a scribble is a lost datagram, which they already mend.

- **Only to a node that is awake.** Waking a sleeper takes a system call anyway, and a real datagram is stamped and wakes in one step.
  One word in the inbox has a bit for each ring and one for "asleep", so the sender's one atomic operation both tells and learns.
- **The stamp follows the signal.** If it came first, a sender that was stopped between the two would make the receiver look like a
  stalled relay. A reader that finds no stamp uses the present. Of 100 stops of 100 ms in back-to-back barriers on 6 nodes, all named the
  stopped node, as they did by UDP.
- **The receiver hands out rings**, in a signed datagram, and the sender opens `/proc/PID/fd/N` once its name shows the right token. A counter in
  the memory could be scribbled so that two senders shared a ring for good. A file from the launcher would not serve `srun`.

On 32 quiet cores, in us: the median and range of three runs in turn (six for the last four rows). The workloads have no `clocks`.

| | One clock, UDP | Rings |
| --- | --- | --- |
| Barrier of 16 | 69 (60 to 71) | 14.5 (14.2 to 19.3) |
| The same, profile off | 61 (54 to 65) | 10.0 (9.8 to 11.7) |
| The same, profiled, `--fan-in 15` | 101 (95 to 104) | 23 (20 to 26) |
| Barrier of 256 | 773 (752 to 821) | 487 (432 to 515) |
| Barrier of 1,000 | 3,868 (3,726 to 3,926) | 3,519 (3,369 to 3,854) |
| corrin, 16 spinning, 4,000/s | 354 (338 to 366) | 280 (274 to 289) |
| The same, profile off | 336 (322 to 349) | 273 (267 to 275) |
| Six ops a step with mail, 1,000 sleeping | 36,600 (35,900 to 38,600) | 35,600 (34,700 to 40,200) |
| The same, profile off | 34,400 (33,800 to 37,100) | 34,600 (32,500 to 35,600) |

So the barrier of 16 is a sixth of Open MPI's speed, where the goal is half. Sleeping nodes gain little, and their slowdown is not shown to be under 2%.
A flat tree was a wrong guess: a child still costs its parent over 1 us, spread evenly over the datagram's codec, the lane, the combiner and
cache misses. The tree of 16 has two levels each way, so tuning these will not reach 4.6 us.

Two ways in broke the time of arrival. A root that was stopped for 3 s while awake had 1.2 s of it put down to a slow `message`, in 1 try of 24.
As we read it, resends filled its ring and went on by the socket, which was read first. The two are now merged by their stamps: 0 of 24, which alone proves little.

## The runtime on the agent

The plan was that a worker is a `Lane`, that marks replace the path summary, that `ColumnRecorder` takes the in-band outcomes, and that
`inband/ring`, `tracer`, `walker` and `assembly` then go. It was not built. Three measurements of its parts, and the oracle, spoke against it.

| Part | What was found |
| --- | --- |
| An agent in each process, for `--transport udp` | Beside an MPI program of 8 ranks at 40 barriers a second, each agent but the first took 0.6 to 1.4% of a core (one run, on a busy machine). A thousand would take 6 of 32 cores or more, against a budget of 2%. Inside the node's `Core` it would still take its turns and keep a run clock, neither of which a node needs. |
| Marks in place of the summary | Marks keep stretches from 0.25 to 0.5 ms up. With the summary held to outliers of 0.25 ms, `LongPath.SumsANodeThatIsALittleSlow` fails under both seeds, and the other 46 runs of `LongPath` and `CauseIs` pass. Past the ring, a node that is 50 us slow in every step would no longer be named. The tracer also needs the summary's excess to choose a queued op's branch. |
| The agent's walk, which sums as it goes and carries its `Path` | Encoding and decoding one hop takes 0.9, 7 and 310 us at 4, 32 and 2,000 links, where the runtime's takes 0.06 us at each (the best of three runs). It also stops at the previous trigger's time. A pipeline's chain must go further, and is cut at the root where an earlier record holds it, so its sums can only be made there. |
| `ColumnRecorder` | Its gain is that most short generations are rows. The oracle requires `waited_on` and a chain of true op ids in every record, and a row has neither. With every row walked, the runtime would still need its own queue for fragments, names, ties and peers. |

So the two walks do different jobs. One follows links that are known, on as many hosts as there are processes. The other infers them, within a host.
By reading alone, putting the runtime's part into the agent would have brought back over half of the 2,000 lines that it removed.

What really was written twice is now written once, or gone.

| | Was | Is |
| --- | --- | --- |
| Summing delays by culprit, and which causes are listed | In the runtime's recorder, the agent's `Path` and the steps, with two thresholds | `blame/cause_sum.h` |
| Noticing that a node's process stood still | In the C API, and in the check of a slow message's sender | `clock/pause_detector.h`, in every `Core` |
| Pending entries, uneventful ties, outside summaries, recorders that end early | Left in the runtime's walk by the first MPI adapter | Deleted |

After that, with `--transport udp` on 250 processes and 8 cores, the later node was first in every pair 2 to 20 us apart and alone from 10 us,
and all 60 delays on corrin's critical path were named. The manual's figures for 1,000 processes were not measured again.

Baselines, path shares and windows, missing arrivals, the drain and the sink were shared already. There are still two formats of
timeline, two walks, two recorders, two ways to ask peers and two to bring totals to node 0. A rank's thread has a pause detector of its own,
by its CPU clock, which ops on the runtime lack: an op that loses its core is charged as that op, with no `state`.

If the two are to come closer, the next step is to give rows a `waited_on` and an op id, so that the runtime too could leave ordinary short
generations unwalked. That changes the store's format and what the oracle demands, and would save the runtime most of its walks.

## What is left: combining in shared memory

This has not been built or measured. The first node of each host's part of a barrier's tree offers a file for that barrier, as it does its inbox.

- It has a cache line for each member and each of 4 open generations: the generation, ready time, op id, precondition, and a checksum.
  A member writes only its own. Values and the path summary follow in further lines, and only the winner's summary is read.
- An arrival writes its line, and adds to the generation's count. The count is only a hint to look: whoever finds it complete checks every line, and
  is `waited_on`. Above 32 members, groups of 32 count separately, so that the lines are read on many cores.
- On one host that member publishes the outcome itself, and all poll that one line: three transfers of a cache line, in place of four hops. With more
  hosts it sends one `arrive` to the host's first node. Sleepers are woken along the tree, or by one futex if the listener can be made to wait on one.
- The root stays the only author. It reads outcomes in order from the file, and a generation's slot is not used again until it has.
- A member whose generation is more than 4 ahead, or has not triggered a tick after a complete count, sends its arrival by the lanes as today.
  That covers scribbles and a completer that was stopped, and gives `MissingArrivals` its input. Two completers must then agree on one outcome,
  which is the hard part: after the first such fallback, let only the root decide, and have it adopt any valid outcome that was published.
- Write it as a state machine over a span of memory and `now`, beside `Combiner`, with one call for each load or store that others can see, so that
  the simulator can pause a node between any two. The oracle's wiretap must learn to read that memory too.
