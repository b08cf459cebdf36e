# lost-bystander-drops-other-barriers-records

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: nodes 1-4 run a barrier by themselves at 40 steps a second, and node 0, which takes no part, is frozen until `--node-timeout`. The barrier goes on all that time, and over half of those generations are dropped, though no chain passes node 0. With the default timeout that would be about 2,700.
A mere pause of 5 s, at about 800 steps a second, dropped 360 and 420 generations of two runs that ended well. The reason then names a healthy node: "node 3 could not be reached".
Repeated 3 of 3 times. The control freezes node 5, which takes no part either, and all generations are saved.

**Cause,** as read from the code of that commit: the root sends its walks, and gets their fragments, along the world tree (`Mesh::route`, src/net/mesh.cpp:93), not along the barrier's own. So they pass node 0, or any other leader above the members, and wait there until the run fails.

**Fix.** Where a barrier leaves nodes out, its walks, fragments, names and questions go between members along its own tree (`src/inband/router.cpp`). A walk that leaves the members notes its way, and its fragments go back by that. See [the decision](../routes-of-walks.md).

**Cost.** A message that is passed on has 8 bytes more. Names and questions for a node outside the barrier still take the world tree, as do the fragments of a walk that passes over 16 outsiders in a row.

**Test.** `OfALostNodeThatNoChainPassesCostNoRecord` in `tests/sim/waits_test.cpp`.
