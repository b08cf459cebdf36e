# Keeping old outliers off the messages

## Problem

On a crowded core a path gets a new outlier in most steps. Each message then carries all eight again ([runtime-speed.md](runtime-speed.md)), and each node that
adds one decodes, shrinks and encodes them all. On 1,000 processes and 32 cores, leaving outliers out altogether saved 42 of the 163 us that profiling added to a node's step.

## Options

| Option | Found |
| --- | --- |
| Each outlier stays on its node, and a message carries only a reference to the latest | Not built. Nobody knows when a reference has gone, so a barrier that turns rare finds its cause overwritten. Like runs cannot be summed either. |
| Node 0 keeps the latest 16,384 summaries | An earlier draft. A rare barrier beside a fast one loses its answer. |
| The same, and of older ones those whose largest outlier grew by 2% | A model's prototype, which saved 12 ± 3 us. By reading, the nearest older summary can be another path's, and so give a wrong cause. Each fold of any barrier also needed node 0. |
| Stop parking while an old generation is open | Exact, but a barrier that is used once would end the gain a few minutes into every run. |
| **The third, mended** | Below. |

## Choice

At a trigger, node 0 takes the outliers off the summary, joins them to those that the same path parked before, and keeps them under the path's time. Messages carry that time,
and only what has happened since. A walk that folds, or meets an earlier chain, goes by node 0 to get them back. A walk for another root does so only if that time lies within its generation.

An old summary stands for later ones only with the outliers that all of them have, and only while each open generation's largest is among those. Otherwise the later one is kept too.
If that list overflows, a generation whose cause may be forgotten is dropped, as with evictions.

With a delay in every step, a simulated message between neighbours went from 202 bytes to at most 40, and a trigger from 228 to at most 64. Its time was measured only together with [other changes](an-op-on-a-crowded-core.md).
`PathSummaryStream.RefusesWordsThatItNeverHadAndOutliersThatAreTooLong` writes a summary's form by hand, and now doubles it.

## Prices

- Only barriers rooted at node 0 gain, and none of another runtime.
- A path that left the steps over 16,384 delayed triggers ago keeps its largest cause, to 2%, and may lack lesser ones.
- If a record of another root is lost, the next one lists the lost delays only as far back as node 0's last trigger on its path.
