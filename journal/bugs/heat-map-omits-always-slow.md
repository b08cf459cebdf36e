# heat-map-omits-always-slow

The heat map left out the time of a node that is slow in its usual runs.

Fixed. Found by a model testing 1593be0.

## How it showed

Its cells held 603 ms where the table had 3.3 s. A row of "1,999 steps" opened a list of one.

## Cause

Both summed records' causes, and an always-slow node is seldom one.

## Fix

The map takes its rows from `top`, and spreads the standing excess over the slices in which it was found. Such a row leads to
the steps that waited for that op on that node. The map now costs as much as a ranking, and waits its turn among those.

## Test

`test_the_heat_map_holds_what_the_ranking_charges` in `tests/e2e/test_viewer_figures.py`.
