# In a pipeline, a saved chain could end in a dropped generation

Fixed. Found by a model testing 1593be0.

**How it showed.** A record's chain went on in an earlier generation's record. If the writer's buffer had been full for
that one, the links were gone.

**Cause.** The recorder avoids naming a generation that it dropped itself, but never learns of those that the writer
drops, later and on another thread.

**Fix.** A chain that goes on elsewhere carries the older path's delays to the writer, which alone knows what it
dropped. After a drop the writer folds the chain and lists them. Otherwise it discards them, so the format is the same.

A bare fold was the first idea, and is not enough: a delay that uses up the earlier generation's slack makes the later one
slow too, and lies before its start. Dropping the later record as well would drop every record of a pipeline from then on.

**Test.** `test_no_saved_chain_goes_on_in_a_dropped_generation` in `tests/e2e/test_pipeline_outage.py`, and unit tests of
`Assembly` and `Writer`. The history's `chains_are_whole` now follows `continues_in`.

**Cost.** A pipeline's root decodes up to eight outliers for each chain. A chain that reaches past a drop to a saved record is
folded too. The listed delays may be much older than the drop, and are not ranked as this generation's causes.
