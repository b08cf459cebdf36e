# slow-row-reads-as-all-ranks

Fixed. Found by a model testing the fix of [set-up-barriers-join-the-components](set-up-barriers-join-the-components.md), which caused it.

**How it showed.** A model summed over each row in every step, and over all ranks only in its set-up and in every 80th step. In 10 of 13 delays of one row, the cause read "all ranks".

**Cause.** The world's meetings counted as over, so the row became the component, and the rank's only peer was slow too.

**Fix.** A wider group that a rank has left counts again if the rank has since sent messages to its other members. Meetings alone cannot tell rows from an ensemble's members.

**Cost.** Up to 8,192 entries are read for a question to peers, in jobs whose set-up met in a wider group. Components that meet in the set-up and then exchange messages directly share their peers, as they did at 535f446.

**Test.** `LikeWork.OfAnotherRowCountsIfHalosJoinTheRows`.
