# coupled-delay-blames-healthy-op

Fixed. Found by a model testing b8ab7e0.

## How it showed

An ocean rank slept early in its step. The atmosphere's step blamed the ocean's healthy op after that, mostly on another rank.

## Cause

The walk ended at the atmosphere's previous trigger, which had not held up the ocean. The sleep was over by then.

## Fix

If a walk ends on a rank that is no member, and leaves the generation unexplained, a second one goes on until it meets a member, or the start of the
last generation at that place. It is kept if it names half. Its causes are capped at what the generation lost.
The simulator's judge took such causes for wrong, and now allows those that are on the true path.

## Test

`ACoupledModelsDelayBeforeThePreviousTriggerIsTheCause` in `tests/agent/walk_test.cpp`.

## Many short ops

The second walk left out runs with under half a millisecond of excess, and now sums them too. If none is unusual, the other model's ops after the trigger were still called seldom run.
An op that a non-member has run half as often as if every generation had it is now regular, and that time is `unknown`. See `tests/agent/uneven_ranks_test.cpp`.
