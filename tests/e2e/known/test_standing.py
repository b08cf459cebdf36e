"""Open bugs of the excess that is worked out from nodes' totals."""

from known_issues import CONTROL, known_issue, promised
from live_run import lockstep


@known_issue("dense-delays-add-standing-excess")
def test_delays_in_every_second_are_charged_once(lastin):
    workload = lockstep(2, 200, 100_000)
    period = 13 if CONTROL else 5
    workload["delays"] = [
        {"op": workload["ops"][0]["name"], "node": step // period % 2, "step": step, "us": 300_000}
        for step in range(5, 200, period)]
    lastin.run("replay", lastin.workload(workload), "--simulate")
    rows = lastin.json("top", "--by", "node")
    assert len(rows) == 2
    with promised():
        assert sum(row["standing_ns"] for row in rows) < 50e6
