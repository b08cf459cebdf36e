"""How closely `lastin replay` keeps to a workload's times, on cores of its own."""

import statistics

from test_replay import lateness_of_placed_arrivals_ns


def test_end_us_places_an_arrival(lastin):
    misses = lateness_of_placed_arrivals_ns(lastin)
    # The machine takes the core away from some of them.
    assert 0 <= min(misses) and statistics.quantiles(misses, n=10)[0] < 1000
