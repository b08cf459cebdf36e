# A host went unrecorded under a hard `ulimit -v` that suited each rank

Fixed. Found by a model reading the probe's start.

**How it showed.** Sixteen ranks with 1.2 GB each ran, but were not recorded.

**Cause.** The agent inherits a rank's limit, and maps 85 MB for every rank of its host.

**Fix.** Under such a limit, blocks of ranks have an agent each, whose timelines take at most half of it. Ranks that are dealt out to hosts in turn may then get an agent each.

**Test.** `test_a_host_is_recorded_whose_timelines_exceed_a_ranks_hard_limit` in `tests/e2e/test_mpi_start_and_end.py`.
