# yielding-sender-blamed-for-stopped-peer

Fixed. Found by a model running ROMS on 8 ranks and 4 cores.

## How it showed

In 1 or 2 stops of 8, a healthy rank that yielded its core in `MPI_Send` was charged in place of the stopped receiver.

## Cause

A peer that was stopped in another call counted as a bystander, and ranked below a waiter that took turns.

## Fix

In a wait for a message, a peer that was away at one go for three quarters of it comes first.

## Test

`tests/agent/sole_pause_test.cpp`. With this and a mend of the probe's test for a wait in the run queue, ROMS had 8 of 8 stops right. They were not measured apart.
