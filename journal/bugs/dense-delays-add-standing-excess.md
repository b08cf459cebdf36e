# dense-delays-add-standing-excess

Open. Found by a model that was testing the fix of [divided-steps-read-as-further-runs](divided-steps-read-as-further-runs.md).

**How it shows.** Two nodes take turns to lose 300 ms, in every fifth step of 100 ms. `top` charges them 0.9 s of standing excess beside the 11.7 s that they lost. At 44e8e77 it was 1.3 s.

**Cause.** Not traced. Probably a path's window with several delays is taken off the wrong seconds of the nodes' totals, as in [delay-at-a-windows-end-counts-twice](delay-at-a-windows-end-counts-twice.md).

**Test.** `test_delays_in_every_second_are_charged_once` in `tests/e2e/known/test_standing.py`, which is expected to fail.
