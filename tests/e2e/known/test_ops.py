"""Open bugs in which, under MPI, a healthy op, state or file is named."""

from known_issues import known_issue, promised
from model_jobs import charged, model, own_cache, record, ring, steps  # noqa: F401


@known_issue("shared-core-loop-reads-unknown")
def test_a_ranks_work_in_an_occasional_loop_is_its_own_on_a_shared_core(lastin, model):
    ring(lastin, 4, model("shared_cores"), "loop").finish()
    found = steps(lastin)
    loops = [found[number]["causes"] for number in range(100, 401, 50)]
    with promised():  # Each has 48 ms of work.
        assert min(charged(causes, "excess_ns", node=1, kind="op") for causes in loops) > 36e6
        assert max(charged(causes, "excess_ns", kind="unknown") for causes in loops) < 3e6


@known_issue("crowded-cores-hide-delays")
def test_a_delay_is_a_cause_where_ranks_often_lose_their_cores(lastin, model):
    record(lastin, 3, model("shared_cores"), "delay")
    rows = lastin.json("list", "world")
    named = [row for row in rows[19::20] for cause in row["causes"]
             if (cause["kind"], cause["node"]) == ("op", 2) and cause["excess_ns"] > 10e6]
    with promised():
        assert len(named) >= 4  # Of 8. Others are hidden behind a rank that lost more.
