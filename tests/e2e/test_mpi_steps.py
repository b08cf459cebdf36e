"""`step` is the model's own time step: found by lastin, marked by the program, or named."""

import datetime
import itertools
import json
import os
import shlex
import statistics
import urllib.request
from urllib.parse import urljoin

import pytest

from bench.mpi import jobs
from browsing import browser, page  # noqa: F401
from mpi_programs import build, counts, record, sanitizer_options  # noqa: F401
from viewing import serve

STEPS, FAULTY, FAULT_NS = 120, 70, 300_000_000


@pytest.fixture
def model(lastin, build):  # noqa: F811
    program = build(jobs.OPENMPI, "steps.c")
    return lambda shape, **options: record(
        lastin, jobs.OPENMPI, 2, program, shape, "witnessed", **options)


def why(lastin, *words):
    [step] = lastin.json("why", "step", *words)
    return step


def is_the_fault(lastin, step):
    """By the ranks' own clocks, less what rank 0 lost meanwhile, or what usual steps lost too."""
    ended_ns = [[*map(int, (lastin.folder / f"ended.{rank}").read_text().split())]
                for rank in (0, 1)]
    steps_ns = [b - a for a, b in itertools.pairwise(map(max, *ended_ns))]
    most_usual_ns = max(statistics.median(steps_ns[n:n + 16]) for n in range(FAULTY - 16))
    late_ns = (min(ended_ns[1][FAULTY - 1] - ended_ns[0][FAULTY - 1], FAULT_NS)
               - (most_usual_ns - min(steps_ns)))
    assert late_ns > FAULT_NS / 4, "the machine added about as much"
    return any((cause["node"], cause["scope"]) == (1, "node")
               and cause["excess_ns"] > 0.9 * late_ns for cause in step["causes"])


def test_the_loop_around_a_solver_is_found(lastin, model):
    ended = model("solver")
    steps = lastin.json("list", "step")
    assert [step["generation"] for step in steps] == list(range(1, STEPS + 1))
    lengths = [one["generations"]["last"] - one["generations"]["first"] for one in steps]
    assert lengths == [200 if n == 40 else 9 + n % 3 for n in range(1, STEPS + 1)]
    assert {one["generations"]["barrier"] for one in steps} == {"world.dup0"}
    assert sorted(counts(lastin)) == ["world", "world.dup0"]

    assert "ran 200 iterations where 10 are usual" in lastin.run("why", "step", 40).stdout
    assert is_the_fault(lastin, why(lastin, FAULTY))
    text = lastin.run("why", "step", FAULTY).stdout
    assert text.startswith(f"Step {FAULTY} took") and "lastin found the loop" in text
    assert "The others waited for it in" in text and "global_max" in text
    assert {row["barrier"] for row in lastin.json("top")} == {"step"}
    for by in "step", "rank", "op":
        assert max(map(len, lastin.run("top", "--by", by).stdout.splitlines())) <= 120

    assert ended.stdout == ""
    assert f"lastin: {STEPS} steps took" in ended.stderr and "culprit is rank 1" in ended.stderr
    assert "the largest part" in ended.stderr
    command = shlex.split(ended.stderr.split("for more: lastin ")[1])
    assert lastin.run(*command).stdout.startswith("Step ")


def test_an_op_that_seldom_runs_is_a_cause_every_time(lastin, model):
    model("regrid")
    steps = lastin.json("list", "step")
    assert len(steps) == STEPS
    for step in steps[4::5]:
        assert any("regrid" in phase["call"] and phase["usual_runs"] == 0
                   for phase in step["phases"]), step
    worst = lastin.json("top", "--by", "op")[0]
    assert worst["op"].startswith("regrid") and worst["worst"]["scope"] == "all"
    assert worst["lost_ns"] == pytest.approx(24 * 100_000_000, rel=0.2)


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_one_rank_marks_the_steps(lastin, model, transport):
    model("marked", env={**os.environ, "LASTIN_TRANSPORT": transport})
    steps = lastin.json("list", "step")
    assert [step["generation"] for step in steps] == list(range(1001, 1001 + STEPS))
    assert steps[0]["generations"] == {"barrier": "world", "first": 1, "last": 11}
    assert is_the_fault(lastin, why(lastin, 1000 + FAULTY))
    assert "why step 1001` says" in lastin.run("why", "step", 2000).stdout
    assert "steps count from 1001" in lastin.refused("why", "step", 3)


@pytest.mark.parametrize("shape, flags", [("marked_halos", []),
                                          ("halos", ["--step-at", "exchange"])])
def test_steps_need_no_collective(lastin, model, shape, flags):
    ended = model(shape, env={**os.environ, "LASTIN_TRANSPORT": "udp"})
    assert "no generation" not in ended.stderr
    steps = lastin.json("list", "step", *flags)
    assert [(step["generation"], step["state"]) for step in steps] == [
        (number, "saved") for number in range(1, STEPS + 1)]
    assert is_the_fault(lastin, steps[FAULTY - 1])
    assert 1 in [row["node"] for row in lastin.json("top", "--by", "rank", *flags)]
    assert lastin.run("why", "step", FAULTY, *flags).stdout.startswith(f"Step {FAULTY} took")


def test_a_spawn_is_named_where_steps_may_be_missing(lastin, model):
    assert model("spawns").stderr.count("MPI_Comm_spawn, and") == 1
    assert "MPI_Comm_spawn" in why(lastin, 2 * STEPS)["reason"]


def test_the_http_api_gives_the_same_step(lastin, model):
    model("plain")
    _, url = serve(lastin)
    run = lastin.json("runs")[0]
    assert run["steps"] and run["barriers"] == ["world"]

    def get(path):
        return json.load(urllib.request.urlopen(
            urljoin(url, f"/api/runs/{run['run']}/barriers/step/{path}")))

    assert get(f"generations/{FAULTY}") == why(lastin, FAULTY)
    assert get("top")["rows"] == lastin.json("top")


def test_the_viewer_opens_on_steps(page, lastin, model):  # noqa: F811
    model("solver")
    url = serve(lastin)[1]
    page.open(url)
    page.shows(".figures div", str(STEPS))
    page.click("table.steps tbody tr", "rank 1")
    page.shows(".story", "The others waited for it")
    page.open(url, "step", barrier="step", generation=40)
    page.shows(".story", "ran 200 iterations")


def test_fortran_marks_the_steps(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "steps.F90"))
    assert [(one["generation"], one["generations"]["first"])
            for one in lastin.json("list", "step")] == [(5 + i, 2 * i) for i in range(20)]


def test_a_reader_names_the_call_and_asks_by_time(lastin, model):
    model("marked")
    named = "--step-at", "physics", "--first-step", 0
    assert len(lastin.json("list", "step", *named)) == STEPS
    step = why(lastin, FAULTY - 1, *named)
    assert is_the_fault(lastin, step)
    assert step["generations"] == why(lastin, 1000 + FAULTY)["generations"]
    assert "holds 'chemistry'" in lastin.refused("top", "--step-at", "chemistry")

    middle_ns = step["triggered_ns"] - step["duration_ns"] // 2
    started_ns = lastin.json("runs")[0]["started_unix_ns"]
    clock = datetime.datetime.fromtimestamp((started_ns + middle_ns) / 1e9)
    for time in f"+{middle_ns / 1e9:.6f}s", f"{clock:%H:%M:%S.%f}", f"{clock:%FT%H:%M:%S.%f}":
        assert why(lastin, "--at", time)["generation"] == 1000 + FAULTY
    assert "end at" in lastin.refused("why", "step", "--at", "+90m")
    assert "such as 14:30" in lastin.refused("why", "step", "--at", "noon")

    [change] = lastin.json("compare", "--before", "1061-1069", "--after", "1070-1070")
    assert change["change_ns"] > 0.8 * FAULT_NS and "physics" in change["ops"][0]["op"]


def test_ops_are_matched_across_builds(lastin, model):
    model("plain")
    moved = lastin.folder / "moved.c"
    moved.write_text("\n" * 7 + (jobs.PROGRAMS / "steps.c").read_text())
    record(lastin, jobs.OPENMPI, 2, jobs.OPENMPI.build(moved, lastin.folder), "plain")
    [change] = lastin.json("compare", *(run["selector"] for run in lastin.json("runs")))
    loops = [op for op in change["ops"] if (op["op"] or "").startswith("loop around")]
    assert [op["before_ns"] > 0 and op["after_ns"] > 0 for op in loops] == [True]


def test_a_communicator_keeps_the_name(lastin, model):
    model("named")
    steps = lastin.json("list", "step")
    assert steps[0]["generation"] == 0 and "generations" not in steps[0]


def test_with_no_loop_it_says_how_to_name_one(lastin, model):
    model("no_loop")
    refusal = lastin.refused("why", "step", 1)
    assert "no time-step loop was found" in refusal and "--step-at" in refusal
    assert {row["barrier"] for row in lastin.json("top")} == {"world"}
