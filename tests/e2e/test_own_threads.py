"""A program's own threads on lastin's runtime, judged by the program's own clock."""

import pytest
from live_run import SAMPLE_NODE


def test_a_delay_in_a_team_of_unequal_threads_is_a_cause(lastin):
    lines = lastin.run("run", "-n", 2, "--", SAMPLE_NODE.with_name("unequal_team")).stdout
    took_ns = dict(map(int, line.split()) for line in lines.splitlines())
    slow, quick = sorted(took_ns, key=took_ns.get, reverse=True)
    [record] = lastin.json("why", "step", 29)
    charged_ns = sum(cause["excess_ns"] for cause in record["causes"]
                     if (cause["kind"], cause["node"], cause["scope"]) == ("op", slow, "node"))
    assert (took_ns[slow] - took_ns[quick]) / 2 < charged_ns < took_ns[slow], record


@pytest.mark.parametrize("how", ["nap", "spin", "overlap"])
def test_a_node_that_is_always_slow_is_charged_although_the_others_poll(lastin, how):
    lines = lastin.run("run", "-n", 3, "--", SAMPLE_NODE.with_name("polling"), how).stdout
    worked_ns = dict(map(int, line.split()) for line in lines.splitlines())
    lost_ns = worked_ns[1] - max(worked_ns[0], worked_ns[2])
    rows = lastin.json("top", "--by", "node")
    assert rows and rows[0]["node"] == 1, rows
    assert rows[0]["lost_ns"] > 0.75 * lost_ns, (rows, worked_ns)
