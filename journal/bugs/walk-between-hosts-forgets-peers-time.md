# A walk that changed hosts forgot what the peers took for a long run

**How it showed.** By reading the format in which a path travels. A link's `activity.peers_ns` tells a step's judge whether one rank or all had a long run.
It was saved only for links that the barrier's root had found itself, after the walk's last hop.

**Cause.** The field was added to `Activity`, and not to the path's coder.

**Fix.** `agent/walk/path_packing.cpp` carries it.

**Test.** `AgentPath.KeepsAllOfALinkBetweenHosts`.
