# gate-demo-chain-ends-in-main

Fixed. Found by a whole run of the tests.

## How it showed

`test_the_demo_explains_the_injected_step` saw `(main)` on node 5, where `momentum` was delayed. It asked that of the cause and of the
chain's last link, and its message did not say which had failed.

## Cause

The test was wrong. If node 5's own thread gets no core for a step, it spawns `momentum` after the trigger, and the chain rightly goes on
to `(main)`. Sixty runs on one core did not show it. With the nodes' own threads at idle priority, 2 of 37 delays did, and in all 37 the
cause was `momentum` on node 5.

## Fix

The cause and its link must be `momentum` on node 5. Only `(main)` on node 5 may follow, and only if that spawned the op.

## Test

The test itself, in `tests/e2e/test_examples.py`.
