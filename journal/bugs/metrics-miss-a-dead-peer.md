# The metrics missed a peer that had died

Fixed. Found by a model testing 535f446.

**How it showed.** With both peers killed, `lastin_peers_unheard` stayed 0.

**Cause.** It counted only peers that had not been heard since the collector's start.

**Fix.** It also counts those whose last request failed.

**Test.** `test_the_metrics_count_peers_that_have_died_until_they_are_back`.

**Cost.** None.
