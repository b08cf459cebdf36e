"""Under MPI, what `top`, `profile` and `why` charge is within a fifth of what it truly cost."""

import pytest

from bench.mpi import jobs
from mpi_programs import RANKS, build, record, sanitizer_options  # noqa: F401
from test_accounts import costs, profile


@pytest.fixture
def model(lastin, build):  # noqa: F811
    """It gives the fault's cost, the stalls within that, and what each rank lost in all stalls."""
    program = build(jobs.OPENMPI, "accounts.c")
    return lambda fault: map(
        int, record(lastin, jobs.OPENMPI, RANKS, program, fault).stdout.split())


def beyond_stalls_ns(charged_ns, stalled_ns):
    return [max(time_ns - stalled_ns[rank], 0) for rank, time_ns in charged_ns.items()]


def first_op(rows, column, stalled_ns):
    """Only time that is no op's or lastin's may come first, up to what the ranks saw of stalls."""
    place = next(place for place, row in enumerate(rows) if row["op"])
    assert sum(row[column] for row in rows[:place]) <= sum(stalled_ns), (rows, stalled_ns)
    assert "profiler" not in [row["kind"] for row in rows[:place]], rows
    return rows[place]["op"], rows[place][column]


@pytest.mark.parametrize("fault, rank", [("spread", 1), ("output", 0)])
def test_a_rank_is_charged_what_it_cost(lastin, model, fault, rank):
    cost_ns, _, *stalled_ns = model(fault)
    charged_ns = costs(lastin, "node")
    assert 0.8 * cost_ns <= charged_ns.pop(rank) <= 1.2 * cost_ns + stalled_ns[rank]
    assert sum(beyond_stalls_ns(charged_ns, stalled_ns)) < cost_ns / 5


def test_a_rare_phase_of_all_ranks_leads_the_profile(lastin, model):
    cost_ns, stalls_ns, *stalled_ns = model("remesh")
    name, path_ns = first_op(list(profile(lastin).values()), "path_ns", stalled_ns)
    assert "remesh" in name and 0.8 * (cost_ns - stalls_ns) <= path_ns <= 1.2 * cost_ns
    assert max(beyond_stalls_ns(costs(lastin, "node"), stalled_ns), default=0) < cost_ns / 5


def test_drift_on_all_ranks_leads_the_ranking(lastin, model):
    cost_ns, stalls_ns, *stalled_ns = model("creep")
    name, charged_ns = first_op(lastin.json("top", "--by", "op"), "lost_ns", stalled_ns)
    assert "couple" in name and 0.8 * (cost_ns - stalls_ns) <= charged_ns <= 1.2 * cost_ns


def test_it_says_when_its_steps_hold_a_loop_with_no_collective(lastin, build):  # noqa: F811
    ended = record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "steps.c"), "seldom_agrees")
    assert "6 steps took" in ended.stderr and "turns of a loop with no collective" in ended.stderr
    assert any("turns of a loop with no collective" in lastin.run("why", "step", step).stdout
               for step in range(2, 7))


def test_output_of_many_short_ops_is_one_cause(lastin, build):  # noqa: F811
    ended = record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "steps.c"), "output")
    for number, stalled_ns in zip((40, 80, 120), map(int, ended.stdout.split()), strict=True):
        [step] = lastin.json("why", "step", number)
        output = {cause["scope"]: cause for cause in step["causes"]
                  if cause["op"] == "write_fields (seldom run)"}
        assert output["all"]["excess_ns"] > 0.8 * 200 * 300_000
        assert output["node"]["excess_ns"] > 0.8 * 300 * 300_000 and output["node"]["node"] == 0
        if "unexplained" in lastin.run("why", "step", number).stdout:
            named_ns = sum(one["excess_ns"] for one in step["causes"] if one["kind"] != "unknown")
            assert 0 < step["duration_ns"] - step["usual_ns"] - named_ns <= stalled_ns, step
        rows = profile(lastin, "--from", number, "--to", number)
        assert any("physics" in name and row["path_ns"] > 1_900_000 for name, row in rows.items())
