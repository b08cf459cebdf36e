# all-slow-ranks-blamed

Fixed. Found by a model testing 1593be0.

## How it showed

When all ranks were slow alike by under 1 ms a run, whichever was last was charged.

## Cause

A walk asked what the other ranks did only from 1 ms of excess, and they could answer only for stretches that are kept.

## Fix

It asks for short ops too, and they answer from their entries. Other hosts are asked once for each op and rank in a
walk, and not if a rank is known to have waited.

## Test

`StepModels` in `tests/agent/step_models_test.cpp`.

## Cost

Walks of unusual generations read up to 256 entries of each rank on the host. The limits of `test_mpi_cost.py` hold.

## What lost

At first every short run that the others had too was a cause of all ranks. On a busy host that split an op's jitter
between two scopes, the brief part became `unknown`, and `causes_are_their_links` failed in 1 cause of 8,000. A brief
part now stays the op's beside a weightier one, and common excess under 0.5 ms is a cause only if it doubles the op and
is 0.1 ms, or if the run is most of its generation.
