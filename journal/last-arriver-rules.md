# Rules for naming the last arriver, compared in simulation

## The problem

A real machine cannot say how a rule does on a network that we do not have, nor whether a stated bound
ever fails, since its "truth" is itself two clock readings. The simulator knows. `sim_rules` places two
of 1,000 nodes a known gap apart at 40 steps a second, and scores each rule on the same generations.
The tables are in docs/benchmarks.md.

## The rules

- **Largest timestamp.** A coin toss up to 50 us, and 72% at 200 us, since 20 ppm adds a millisecond of
  offset in under a minute. It gets worse as a run goes on.
- **Tree order.** Right once the gap passes the difference between two paths: 66 to 78% at 20 us.
- **Summed holding times.** I computed it from the true times, and got the row for tree order, digit for
  digit. That is no accident: the age leaves out the wires, and simulated combiners take no time, so
  both rules rank by ready time plus transit. The rule gains only where combiners are slow, so I took it
  out of the benchmark.
- **Edge brackets.** Under jitter alone they nearly always pick the later node at 5 us, although each message varies by
  20 us, because a bracket keeps the quickest message each way. I expected the same on links with a
  fixed difference between directions. It cannot be: that difference looks exactly like a clock offset.
  There the best estimate is only somewhat better than tree order (85% against 60% at 10 us), and what
  the brackets add is that they know it: the later node was in `ready_last` every time.

We keep tree order for `waited_on`, where it is the definition, and brackets for `ready_last`.

## What the oracle found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A true time 2 us outside its bound, on two nodes | Small wall-clock steps during a long pause cancelled out between the two clock readings. | Widen a stamp by 1,000 ppm of the time until it was read. |
| The same, in 19 of 429,000 generations | My first fix was not enough. A 13 us step just after a stamp passed for slew, in a window of 300 ms. | Read the sum of steps, which is the wall clock's offset from the monotonic one. Any change is doubt. |
| A 3 us message shown as 0 or 14 us | A round trip included the drift while the answer was held. | Subtracting the middle of the rate's interval made it worse on new edges (60 us). Subtract its upper end. |
| A slow node of two never blamed, in 14 of 40 runs | The median fell on the slow side of the gap. | Take the quick side of an even split. One threshold still failed 5 of 60, since nodes report out of phase; with hysteresis, none of 100. |
| A delay named that the barrier had not waited for, 12 times in 864,000 | It had brought its node within the error of the last, and ties' chains were searched. | Search only the chains of `waited_on` and of the best estimate. |
| A finished run of 4,096 nodes failed, at 7% loss | A child missed all four copies of the stop. | Repeat it every 40 ms. |
| The root's bytes grew with the nodes | Each subtree sent up its ties' names, needed or not. | Send them only when the trigger says that there are more. |

One finding stands. With several workers, an op that hogs one of them makes others queue, but is not on
their path, and may still be running when the barrier triggers. It has no link, so it is not the cause.
