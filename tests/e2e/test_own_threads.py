"""A program's own threads on lastin's runtime, judged by the program's own clock."""

from live_run import SAMPLE_NODE


def test_a_delay_in_a_team_of_unequal_threads_is_a_cause(lastin):
    lines = lastin.run("run", "-n", 2, "--", SAMPLE_NODE.with_name("unequal_team")).stdout
    took_ns = dict(map(int, line.split()) for line in lines.splitlines())
    slow, quick = sorted(took_ns, key=took_ns.get, reverse=True)
    [record] = lastin.json("why", "step", 29)
    charged_ns = sum(cause["excess_ns"] for cause in record["causes"]
                     if (cause["kind"], cause["node"], cause["scope"]) == ("op", slow, "node"))
    assert (took_ns[slow] - took_ns[quick]) / 2 < charged_ns < took_ns[slow], record
