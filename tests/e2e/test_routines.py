"""Time by routine, against a model's own timers, in the terminal and in the browser."""

import contextlib
import json
import os
import subprocess
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest

from bench.mpi import jobs
from browsing import browser, page  # noqa: F401
from conftest import Lastin
from mpi_programs import build, mpirun, record, sanitizer_options  # noqa: F401
from viewing import serve

SECRET = "-not-for-the-store"
OUTPUT_STEPS = range(10, 61, 10)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("routines"))) as lastin:
        yield lastin


@pytest.fixture
def model(folder, build):  # noqa: F811
    """Runs of three builds. In the last, `mix` takes ten times as long."""
    if not hasattr(folder, "timers"):
        folder.run("mpi", "--run", "mpich", "--",
                   *mpirun(jobs.MPICH, 1, build(jobs.MPICH, "routines.c"), 1))
        for run, factor, flag in ("quick", 1, "-O2"), ("slow", 10, "-O1"):
            job = mpirun(jobs.OPENMPI, 2, build(jobs.OPENMPI, "routines.c", flag), factor)
            variables = {**os.environ, "OMP_NUM_THREADS": str(factor), "MODEL_LOGIN": run + SECRET,
                         "OMP_LICENCE_KEY": run + SECRET}
            ended = folder.run("mpi", "--run", run, "--", *job, env=variables)
            folder.timers = json.loads(ended.stdout)
        folder.url = serve(folder)[1]
    return folder


def tree(rows):
    return {" ".join([*row["callers"], row["routine"]]): row for row in rows}


def test_the_tree_adds_up_and_agrees_with_the_models_timers(model):
    rows = model.json("profile", "--by", "routine")
    assert sum(row["own_ns"] for row in rows) == pytest.approx(rows[0]["elapsed_ns"], rel=1e-6)
    by_path = tree(rows)
    assert by_path["main tracers vertical"]["kind"] == "region"
    assert {"main output pack", "main tracers pack", "main output write_field"} <= set(by_path)
    # The path is not rank 0's alone, and on a busy machine some of it is in no routine.
    unsure_ns = sum(row["paused_ns"] if row["kind"] == "routine" else row["path_ns"]
                    for row in rows if not row["callers"])
    for path in "main dynamics", "main tracers", "main tracers vertical mix", "main output":
        timer_ns = model.timers[path.split()[-1]] * 1e9
        assert by_path[path]["path_ns"] == pytest.approx(timer_ns, abs=timer_ns / 10 + unsure_ns)


def test_a_routine_narrows_each_answer(model):
    def narrowed(*command):
        return model.json(*command, "--routine", "WRITE_FIELD")

    assert all(path.startswith("main output write_field")
               for path in tree(narrowed("profile", "--by", "routine")))
    assert narrowed("profile")[0]["op"].startswith("write_field:")
    ranks = narrowed("profile", "--by", "rank")
    assert sorted(row["node"] for row in ranks) == [0, 1]
    # Rank 0 has just 24 ms, and a window that reaches outside the steps counts in proportion.
    assert all(0.012e9 <= row["work_ns"] < row["covered_ns"] / 2 for row in ranks), ranks
    assert {row["generation"] for row in narrowed("top")} <= set(OUTPUT_STEPS)
    assert all("write_field" in row["op"] or "halo" in row["op"]
               for by in ("op", "rank", "host") for row in narrowed("top", "--by", by))
    for command in ["top"], ["profile"], ["compare", "quick", "slow"]:
        assert "--by routine" in model.refused(*command, "--routine", "field")


def test_a_comparison_leads_with_the_routine_that_grew(model):
    [answer] = model.json("compare", "quick", "slow", "--by", "routine", "--routine", "tracers")
    first = answer["routines"][0]
    assert [*first["callers"], first["routine"]] == ["main", "tracers", "vertical", "mix"]
    assert answer["routine"]["after_ns"] > 20e6
    assert answer["ops"][0]["op"] == "vertical"


def test_a_comparison_says_what_was_different_and_keeps_no_secret(page, model):
    [answer] = model.json("compare", "quick", "slow")
    program, threads = answer["differences"]
    assert (program["kind"], program["name"]) == ("program", "routines")
    assert threads == {"kind": "variable", "name": "OMP_NUM_THREADS", "before": "1", "after": "10"}
    assert answer["pauses_change_ns"] == (
        answer["after"]["pauses_ns"] - answer["before"]["pauses_ns"])
    [same] = model.json("compare", "slow", "slow")
    assert (same["differences"], same["knows_settings"], same["beyond_spread"]) == ([], True, False)
    [other] = model.json("compare", "mpich", "quick")
    by_kind = {row["kind"]: row for row in other["differences"]}
    assert {"nodes", "program", "binding", "library"} <= set(by_kind)
    assert by_kind["mpi"]["before"].startswith("MPICH")
    assert by_kind["mpi"]["after"].startswith("Open MPI v")
    assert "OMP_NUM_THREADS" in model.run("compare", "quick", "slow").stdout
    page.open(model.url, "compare")
    page.shows(".differences tr", "OMP_NUM_THREADS", "10")
    page.shows(".chance", "own spread")
    page.click(".routines a", "mix")
    page.shows(".zoomed", "mix")


def test_an_ops_steps_have_all_its_time_in_each(model):
    def get(route, **fields):
        with urlopen(f"{model.url}api/runs/slow/barriers/step/{route}?{urlencode(fields)}") as got:
            return json.load(got)["rows"]

    [op] = [row["op"] for row in get("profile") if (row["op"] or "").startswith("write_field")]
    steps = get("top", op=op, on_path=1, limit=6)
    assert {row["generation"] for row in steps} <= set(OUTPUT_STEPS) and steps
    assert all(row["barrier"] == "step" and row["cause"]["excess_ns"] >= 4e6 for row in steps)


def test_pythons_functions_show_behind_a_compiled_library(lastin):
    library = lastin.folder / "libdeep.so"
    subprocess.run([jobs.OPENMPI.tool("mpicc"), "-O2", "-shared", "-fPIC", "-DLIBRARY",
                    jobs.PROGRAMS / "deep_library.c", "-o", library], check=True)
    record(lastin, jobs.OPENMPI, 2, "/usr/bin/python3", jobs.PROGRAMS / "deep_library.py", library)
    [op] = [row for row in lastin.json("profile") if "(library_gather to" in (row["op"] or "")]
    assert op["op"].startswith("barotropic:") and "deep_library.py:" in op["source"]
    assert "<module> run year month day hour barotropic" in tree(
        lastin.json("profile", "--by", "routine"))
    assert lastin.json("top", "--step-at", "barotropic:13")


def test_the_chart_is_searched_and_zoomed_in_the_viewer_and_the_report(page, model):
    model.run("report", "--output", "routines.html")
    for source in model.url, (model.folder / "routines.html").as_uri():
        page.open(source, "time")
        page.find("input[type=search]").send_keys("PACK")
        page.shows("div.found", "in 2 places", "in tracers", "in output")
        page.click(".icicle a", "output")
        page.shows(".zoomed", "output")
        page.lacks(".icicle a", "tracers")
        page.shows(".icicle a", "write_field")
        page.click("a", "show all")
        page.shows(".icicle a", "tracers")
    page.open(model.url, "step", generation=30)
    page.shows(".icicle a.grew", "output")
