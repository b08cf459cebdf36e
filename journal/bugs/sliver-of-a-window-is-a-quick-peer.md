# A sliver of one rank's totals made its peer look slow

**How it showed.** In `less_evidence`, seed 31, `top` charged rank 0 with 469 ms where the same steps of the whole store gave 168. The log of totals had been cut between two hosts' windows of one second.

**Cause.** A window ends up to 80 ms after its second, so rank 1's last one reached a little into the next slice. That sliver counted as a peer, and all of the slice's causes were taken off it.
Rank 1 then seemed to need no time, and rank 0's ordinary work was standing excess. Hosts now end their windows in different light steps, so a cut falls between them more often than it did.

**Fix.** A node has no part in a slice of which its totals cover under a fifth of what another node's do.

**Test.** `less_evidence --first 31 --seeds 1`, unchanged.
