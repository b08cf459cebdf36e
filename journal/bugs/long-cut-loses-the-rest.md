# A cut that healed late lost the rest of the run

Fixed. Found by a model testing 4885796.

**How it showed.** A cut between agents of over two minutes, or a firewall that was lifted late, ended the recording.

**Cause.** Agents gave each other up at the node timeout, as nodes of an application do.

**Fix.** They wait. Until they have met, each follows its ranks' communicators, and drops what the ranks cannot keep.

**Test.** `Recovery.ACutOrAPauseThatOutlastsTheNodeTimeoutCostsNothing` and the one after it, in `tests/agent/recovery_test.cpp`.
