# step-at-names-a-rank-that-came-later

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In a ring, rank 0's step 90 waits a second for rank 3. Rank 2 loses 1.15 s meanwhile, which reaches rank 0 in the next step. Step 90 names rank 2.

**Cause.** A step takes its cause from the next collective's chain, and not from a walk that begins at its own call (`src/steps/call_cutter.cpp`).

**Fix.** A run that the chain shows to have ended after the step cannot have held it up, and is passed over. The step's cause is then `unknown`, since the rank that it did wait for is on no saved path.

A run behind a chain's fold has no time. It is passed over if a later step lost the rest of its excess, since one run's delay reaches a rank at one go.

**Cost.** Behind a fold, a rest of under a tenth of a step does not show.

**Test.** `ThatAHaloTellsNameNoRankThatWasStillAtWorkWhenTheyEnded` and `ThatAHaloTellsNameNoSuchRankBehindAFoldEither` in `tests/agent/marked_steps_test.cpp`.
