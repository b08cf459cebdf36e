# components-share-their-peers

Fixed. Found by a model testing f06a1ec.

## How it showed

Two components ran one routine. When both ranks of one lost 30 ms, one rank was charged. Where one component always took 6 ms more, a healthy rank of it was charged 5 ms in a delay of all.

## Cause

Every rank that ran the op was a peer.

## Fix

Peers are those of the one group that holds all the ranks which the late one has met eight times. A component on one host of several keeps the whole job as peers, so that a slow host is still named.

## Test

`ComponentsThatShareTheirCodeAreNotEachOthersPeers` in `tests/agent/uneven_ranks_test.cpp`.

## Left

They still share the op's typical time.

Fixed later: [slower-member-is-always-a-cause](slower-member-is-always-a-cause.md).
