# slow-start-hides-longer-solves

Fixed. Found by a model testing 352d29d.

**How it showed.** A solver's further iterations were looked for only in steps that took longer than the first 32. One stall among those hid them all.

**Fix.** Steps with more collectives than those are looked at too.

**Test.** `LongerSolves`, with a slow start.
