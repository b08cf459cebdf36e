# regress-output-of-all-put-on-one-rank

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** In every tenth step all ranks pack and post 600 pieces. In every fortieth the pieces are larger, on all alike. Those steps charged 15 ms to whichever rank was last by chance.

**Cause.** The fix for `rare-output-counts-in-every-step` took a loop for one rank's own if the chain stayed on that rank and its runs took twice the typical time. It asked no peer, and a chain always stays on one rank in a loop that only posts.

**Fix.** The walk holds every 31st such run against a few ranks of its host, and keeps the answer with the link. `one_ranks_new_loop` names the rank only if they were on time in over two thirds of those runs.

**Rejected.** The generation's margin cannot tell: ranks that wait for a writer in broadcasts arrive together with it.

**Cost.** Up to about 17 looks at four ranks in the walk of an unusual generation. With one rank on a host there is no such evidence, and the step's time has no cause.

**Test.** `LargerPiecesOfAnOutputAreARanksOwnOnlyIfItsPeersWereAsEver` in `tests/agent/step_shapes_test.cpp`.
