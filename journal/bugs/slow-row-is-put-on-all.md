# slow-row-is-put-on-all

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A grid exchanges halos, and makes sums only within its rows. If one of two rows loses 20 ms, `why` says that all ranks did alike.

**Cause.** `Rank::peers_at` in `src/agent/timelines/ranks.cpp` joins rows by their messages only if they have met eight times in a wider communicator. `note_peers` has a further test, which the walk lacks.

**Fix.** `peers_at` alone decides, for the walk and for the baselines. A rank whose messages have left its component since that first met is held against the widest group that it has met in, or else the world. So the count of sums in the set-up changes nothing.

**Cost.** A search of the rank's recent posts for each unusual run in a component.

**Test.** `ADelayOfOneRowIsNotThatOfAllHoweverFewSumsTheSetUpHas` in `tests/agent/step_shapes_test.cpp`.
