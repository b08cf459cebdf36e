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
