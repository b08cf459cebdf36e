# A folded chain lost its parked cause

**How it showed.** `LongPath.HasItsOwnCauseWhenMoreGenerationsAreOpenThanASummaryHasRoomFor` named no cause under 3 of 24 seeds, soon after outliers were first parked. No release had it.

**Cause.** A walk that carries many links sends them ahead to the root. On its way to node 0 it sent its ending with them, so the root ended the chain without the parked outliers.

**Fix.** Links that are sent ahead never end a chain.

**Test.** `LongPath.ThatFoldsAfterManyLinksOfOneNodeWaitsForItsParkedCause`.
