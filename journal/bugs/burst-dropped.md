# burst-dropped

Fixed. Found by a model testing b8ab7e0.

## How it showed

Four nodes arrived at 400,000 generations without waiting. Up to 37% were dropped, "waiting for a node that did not answer".

## Cause

The root triggers faster than it gets chains, and its 65,536 drafts fill. Generations that were open together can all trigger before one walk is back.
Each fragment repeated up to 310 bytes of outliers, in a lane whose window is that of the arrivals. And a node took in hundreds of
the profiler's messages with a datagram, and delivered eight.

## Fix

The reason is now the true one. A recorder has room for twice the most generations that were open at once. Fragments leave out unchanged outliers, and
a node delivers all deferred messages once 2,048 wait.

On a loaded machine, `tests/sample_node/burst.cpp` lost 65% before, and nothing in six runs of two to four nodes after. The three changes were not measured apart.

## Test

`GenerationsThatAllTriggerAtOnceAreAllSaved` in `tests/sim/flow_test.cpp`, and `SendTheSameOutliersOnlyOnce` in `tests/inband/walker_test.cpp`.
The delivery of deferred messages has only the burst in `tests/e2e/test_full_size.py`.

## Cost

The root's peak in that burst of 300,000 rose from 700 to 800 MB. Most of it is the open generations themselves.

## Tried

Starting walks at once, and serving all deferred messages whenever 1,024 were waiting, still dropped 31% by itself.
A thread that keeps calling did all the profiler's work at every 1,024th call. One run in five still dropped, against four. It was left out, since
that time would read as the program's.
The root could put triggers off, but then the profiler would hold the program up.

## Triggers that outrun walks for good

Two nodes that arrived at 500,000 generations side by side still dropped 1 to 29%, and no bounded buffer holds that. So once 4,096 generations have overtaken a walk,
one that is short and no longer than usual gets none. It is saved with who was last and the op, as under MPI (`tests/sim/burst_test.cpp`).

The root does not know an arrival's op. Carrying that in band would cost every healthy message up to 16 bytes, so nodes are asked about up to 1,024 arrivals at once, at two bytes each way for each.

"No new excess on the path" alone would not do as the test: nodes that run side by side each have their own sum of old excess, and the last node keeps changing.

That mended the simulated burst, and real ones still dropped up to 47%. A log of the root's drafts showed walks to be back in time. Records were waiting, one after the other,
for peers' and witnesses' answers about the many small delays of a busy machine. So a crowded recorder spends only half of its generations' own length on answers.
Five such bursts on two busy cores then dropped nothing, where three had dropped 11 to 36% before both changes.
