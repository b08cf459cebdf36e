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

## Left

If the other model was late by many short ops before the trigger, its ops after the trigger can still be called seldom run.
