# The summary that each link carries

## The problem

A barrier that triggers once in 100,000 steps has a path longer than any ring. Its cause has to be
carried forward, in a few bytes, on a path that also serves barriers which trigger every step.

## Options, on paper

- **The few links with most excess since the start.** The second generation of the rare barrier would
  be given the first one's cause again, and a smaller new delay would never get in.
- **Reset at each trigger.** The frequent barrier would wipe out what the rare one needs.
- **One summary for each barrier.** No bound, and a node on the path need not know the barriers.
- **A staircase.** Keep a peak only while nothing after it is higher. The highest peak after any point
  is then the first one listed after that point, whichever barrier asks.

I built the staircase, with four steps. Each peak has its place on the path as a sum of durations, which
needs no shared clock, and a root ignores peaks from before its previous generation's place. When a fifth
comes, the node spares the newest and the first after each of its own last arrivals.

It can lose: a node that is no member of the rare barrier does not know where that one will look from.
That needs four higher peaks from before that barrier's last trigger to be on the staircase still.

## It also settles queued ops

The design called for a walk down both branches of an op that queued. With the summary at hand the node
decides when the op ends, and the walk never forks. Peaks on both branches cancel, as do those that the
op's previous run had seen.

"More excess" alone would blame a precondition that was 6 ms late for an op which then queued 14 ms
behind a healthy one, though the barrier never waited for that delay. So the precondition is blamed only
if, without its excess, the op would have had the worker first.

## Cost

About 120 bytes on each message when the staircase is full, which on a real machine is always. Switching
peaks off saved about 5 us of a 335 us step (see waking.md).
