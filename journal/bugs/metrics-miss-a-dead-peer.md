# metrics-miss-a-dead-peer

Open. Found by a model testing 535f446.

**How it showed.** Both peers of a standing collector are killed, so that nothing can be saved. 15 s later it still shows `lastin_peers_unheard 0` and
`lastin_ready 1`, and none of the manual's metrics to worry about has moved. After its own restart it shows 2.

**Cause.** `metrics_text` (src/store/collector/metrics.cpp) counts the peers that were never heard since this collector started. Nothing clears a
peer's bit in `heard`.

**Test.** `test_the_metrics_count_a_peer_that_has_died` in `tests/e2e/known/test_operating.py`.
