"""Open bugs in the causes of a grid whose rows have communicators of their own."""

from statistics import median

from known_issues import known_issue, promised
from model_jobs import charged, model, own_cache, ring, steps  # noqa: F401


@known_issue("slow-row-is-put-on-all")
def test_a_slow_row_of_a_grid_is_charged(lastin, model):
    ring(lastin, 4, model("slow_row")).finish()
    found = steps(lastin)
    own_ns = median(charged(found[number]["causes"], "excess_ns", kind="op", scope="node")
                    for number in range(40, 121, 20))
    with promised():
        assert own_ns > 50e6  # Of 100 ms.
