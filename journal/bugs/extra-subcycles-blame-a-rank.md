# extra-subcycles-blame-a-rank

Fixed. Found by a model testing the fixes.

## How it showed

A rank slept once in an op. Later steps in which all ranks ran that op more often were charged to it.

## Cause

The op was remembered as one that this rank runs alone.

## Fix

That holds only for runs about as long as the one that was remembered.

## Test

`tests/agent/generated_models_test.cpp`, seed 1366.
