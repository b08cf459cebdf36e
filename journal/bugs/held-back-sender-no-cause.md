# held-back-sender-no-cause

Fixed. Found by a model testing 1593be0.

## How it showed

A slow `write` on an output node held the senders at the mail limit for 0.86 s, and the step had no cause.

## Cause

A credit had no origin.

## Fix

While a sender may be held, a credit leaves like a message from the op or thread that asked for the mail, and releases
the sender like one.

## Test

`ASenderThatIsHeldBackLeadsToWhatKeptTheReceiverFromAsking` in `tests/sim/flow_test.cpp`.
