# trifle-reads-always-slow

A trifle, or a single generation, made a rank "always slow".

Fixed. Found by a model testing 1593be0.

## How it showed

The rank with the least work had that tag for 5 ms in 14.6 s. The viewer's ranking also said nothing of the time that no rank is charged.

## Cause

The pattern of a standing excess looked only at its span. The API dropped the uncharged sum.

## Fix

"Always" needs ten generations and 0.2% of the time, on the path or hidden. The API gives `uncharged_ns`, and the page shows it.

## Test

`test_neither_a_trifle_nor_one_step_is_always_slow` and `test_a_ranking_tells_of_the_time_that_no_node_is_charged` in `tests/e2e/test_viewer_figures.py`.
