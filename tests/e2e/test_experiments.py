"""A chain of restart jobs reads as one experiment. All times that are judged are virtual."""

import contextlib
import io
import os

import pandas
import pytest
import requests

from bench.mpi import jobs
from browsing import browser, page  # noqa: F401
from conftest import Lastin
from live_run import lockstep
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from run_shapes import delay
from viewing import serve

MS = 1_000_000
CHAIN = ("--run", "exp-*")


def as_job(job):
    return {**os.environ, "SLURM_JOB_USER": "ada", "SLURM_JOB_ID": str(job)}


def simulate(lastin, run, job, nodes, steps, delays, per_host=2):
    workload = lockstep(nodes, steps, us=10_000, delays=delays,
                        simulation={"nodes_per_host": per_host})
    lastin.run("replay", lastin.workload(workload), "--simulate", "--run", run, env=as_job(job))


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    """Host sim1 is slow in each job, with another node each time, and costs 2 ms a step. In the
    second job, one delay on sim0 costs more than that. The third is the second one requeued."""
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("chain"))) as lastin:
        simulate(lastin, "exp-9", 71, 4, 100, [delay(2, [0, 99], 2000)])
        simulate(lastin, "exp-10", 72, 4, 100, [delay(3, [0, 99], 2000), delay(0, 40, 400_000)])
        simulate(lastin, "exp-10", 72, 6, 100, [delay(1, [0, 99], 2000), delay(5, 70, 50_000)], 1)
        simulate(lastin, "ex?-9", 73, 2, 300, [delay(1, 150, 3_200_000)])
        yield lastin


def test_runs_count_on_and_keep_their_owners(chain):
    rows = chain.json("runs", *CHAIN)
    assert [(row["run"], row["user"], row["job"], row["first"], row["last"]) for row in rows] == [
        ("exp-9", "ada", "71", 0, 99), ("exp-10", "ada", "72", 100, 199),
        ("exp-10", "ada", "72", 200, 299)]
    assert "3 jobs ran 300 steps" in chain.run("runs", *CHAIN).stdout
    assert [row["nodes"] for row in chain.json("runs", "--run", "exp-10@*")] == [4, 6]
    assert [row["job"] for row in chain.json("runs", "--run", "ex?-9")] == ["73"]


def test_a_host_that_is_slow_in_every_job_leads(chain):
    slow, once, last_job_only = chain.json("top", "--by", "host", *CHAIN)[:3]
    assert [slow[key] for key in ("host", "pattern", "led_jobs", "of_jobs", "nodes")] == [
        "sim1", "always", 2, 3, None]
    assert slow["lost_ns"] == pytest.approx(600 * MS, rel=0.05)
    assert slow["share"] == pytest.approx(600 / 4046, rel=0.05)
    assert [once[key] for key in ("host", "pattern", "led_jobs")] == ["sim0", "one-off", 1]
    assert (once["worst"]["generation"], once["worst"]["run_generation"]) == (140, 40)
    assert (last_job_only["host"], last_job_only["of_jobs"]) == ("sim5", 1)
    assert "2 of 3 jobs" in chain.run("top", "--by", "host", *CHAIN).stdout
    nodes = chain.json("top", "--by", "node", "--limit", 4, *CHAIN)
    assert {(row["node"], row["of_nodes"]) for row in nodes} == {(0, 4), (2, 4), (3, 4), (1, 6)}


def test_a_ranked_step_is_explained_by_its_number_and_its_time(chain):
    assert [row["generation"] for row in chain.json("top", "--limit", 2, *CHAIN)] == [140, 270]
    assert chain.json("top", "--from", 141, *CHAIN)[0]["generation"] == 270
    assert [row["generation"] for row in chain.json("top", "--host", "sim5", *CHAIN)] == [270]
    assert "no host" in chain.refused("top", "--host", "sim9", *CHAIN)
    [step] = chain.json("why", "step", 140, *CHAIN)
    [alone] = chain.json("why", "step", 40, "--run", step["selector"])
    assert (step["generation"], step["cause"], step["cause"]["node"]) == (140, alone["cause"], 0)
    assert "Step 140 is step 40 of run exp-10@" in chain.run("why", "step", 140, *CHAIN).stdout
    assert chain.json("why", "step", 300, *CHAIN)[0]["state"] == "pending"
    moment = pandas.Timestamp(chain.json("runs", *CHAIN)[2]["started_unix_ns"] + 870 * MS)
    [step] = chain.json("why", "step", "--at", moment.isoformat() + "Z", *CHAIN)
    assert step["generation"] == 270


def test_profiles_add_up(chain):
    [summary] = chain.json("profile", "--summary", *CHAIN)
    assert summary["elapsed_ns"] == pytest.approx(4046 * MS, rel=0.01)
    mean_work_ms = 3000 + (200 + 200 + 400) / 4 + (200 + 50) / 6
    assert summary["parallel_efficiency"] == pytest.approx(mean_work_ms / 4046, rel=0.02)
    assert summary["load_balance"] == pytest.approx(mean_work_ms / 3800, rel=0.02)
    ops = chain.json("profile", *CHAIN)
    assert sum(row["path_ns"] for row in ops) == pytest.approx(summary["elapsed_ns"], abs=100)
    hosts = chain.json("profile", "--by", "host", *CHAIN)
    assert (hosts[0]["host"], hosts[0]["of_jobs"]) == ("sim1", 3)
    assert hosts[0]["relative_work"] == pytest.approx(5600 / (2100 + 2300 + 6250 / 6), rel=0.01)
    [across] = chain.json("profile", "--summary", "--from", 90, "--to", 119, *CHAIN)
    assert across["elapsed_ns"] == pytest.approx(360 * MS, rel=0.01)
    assert chain.json("profile", "--from", 900, *CHAIN) == []


@pytest.mark.parametrize("command", [
    "barriers", "list step", "export step --format csv", "report", "watch", "delete"])
def test_other_commands_refuse_a_chain(chain, command):
    assert "takes one run, such as exp-10@" in chain.refused(*command.split(), *CHAIN)


def table(lastin, *flags):
    text = lastin.run("export", "--by", "rank", *flags, env={**os.environ, "TZ": "XXX3:30"}).stdout
    return pandas.read_csv(io.StringIO(text), parse_dates=["time"])


def test_a_long_op_is_exported_in_the_windows_that_it_took(chain):
    rows = table(chain)
    assert list(rows["node"]) == [0, 1] * 7 and set(rows["job"]) == {73}
    started_ms = chain.json("runs")[-1]["started_unix_ns"] // MS
    assert [time.value // MS - started_ms for time in rows["time"][::2]] == [*range(0, 7000, 1000)]
    work = rows.pivot(index="time", columns="node", values="work_ns") / MS
    assert list(work[1][:6]) == pytest.approx([1000] * 6, abs=15)
    assert list(work[0][:6]) == pytest.approx([1000, 510, 0, 0, 290, 1000], abs=15)
    assert list(rows["first"][::2]) == [0, 99, 150, 150, 150, 179, 279]
    assert list(rows["last"][::2]) == [99, 150, 150, 150, 179, 279, 299]
    assert list(table(chain, "--from", 200, "--to", 210)["first"]) == [179, 179]
    assert [row["wait_ns"] for row in chain.json("export", "--by", "rank")] == [*rows["wait_ns"]]
    of_chain = table(chain, *CHAIN)
    assert (of_chain["run"].nunique(), of_chain["last"].max()) == (3, 299)
    assert of_chain["work_ns"].sum() == pytest.approx(15_050 * MS, rel=0.001)


def test_no_exported_window_holds_more_than_its_length(lastin):
    lastin.run("replay", lastin.workload(lockstep(2, 20, us=700_000)), "--simulate")
    rows = table(lastin)
    assert list(rows["work_ns"]) == pytest.approx(list(rows["to_ns"] - rows["from_ns"]), abs=5 * MS)


def test_a_wait_across_a_windows_end_is_exported_as_a_wait(lastin):
    simulate(lastin, "one", 1, 2, 250, [delay(0, 80, 220_000)])
    waits = table(lastin)["wait_ns"][1::2] / MS
    assert list(waits) == pytest.approx([190, 30, 0], abs=5)


def test_the_api_and_the_viewer(chain, page):  # noqa: F811
    _, link = serve(chain, *CHAIN)
    url = link.split("#")[0]

    def get(route):
        return requests.get(f"{url}api/runs/exp-*/{route}", timeout=60)

    assert get("jobs").json()["rows"] == chain.json("runs", *CHAIN)
    for command in "top", "profile":
        rows = get(f"barriers/step/{command}?by=host").json()["rows"]
        assert rows == chain.json(command, "--by", "host", *CHAIN)
    assert [get("barriers/step/generations/140").json()] == chain.json("why", "step", 140, *CHAIN)
    exported = chain.run("export", "--by", "rank", *CHAIN).stdout
    assert get("barriers/step/export?by=rank").text == exported
    assert get("barriers/step/overview").status_code == 400

    page.open(url, "overview", run="exp-9")
    page.click("nav a", "All jobs")
    page.shows("table.jobs tr", "ada, job 72", "200 to 299")
    page.shows("table.blame tbody tr:first-child", "sim1", "2 of 3 jobs", "always slow")
    page.click("table.steps a", "140")
    page.shows(".lane:has(.is-cause)", "node 0", "work")
    page.open(link + "&generation=270")
    page.shows(".lane:has(.is-cause)", "node 5", "work")


def test_marked_steps_keep_their_numbers_through_restarts(lastin, build):  # noqa: F811
    program = build(jobs.OPENMPI, "chain_job.c")
    for job, steps in enumerate([(1, 50), (41, 0), (41, 80), (101, 120)]):
        lastin.run("mpi", "--run", f"exp-{job}", "--", *mpirun(jobs.OPENMPI, 2, program, *steps),
                   env={**os.environ, "USER": "ada", "PBS_JOBID": f"{job}.head"})
    rows = lastin.json("runs", *CHAIN)
    assert [row["job"] for row in rows] == [f"{job}.head" for job in range(4)]
    assert [(row.get("first"), row.get("last"), row.get("repeated")) for row in rows] == [
        (1, 50, 10), (None, None, None), (41, 80, 0), (101, 120, 0)]
    [step] = lastin.json("why", "step", 45, *CHAIN)
    assert (step["run"], step["run_generation"], step["state"]) == ("exp-2", 45, "saved")
    assert [other["selector"] for other in step["also_in"]] == ["exp-0"]
    assert "no job ran step 90" in lastin.run("why", "step", 90, *CHAIN, status=2).stderr
    ranked = lastin.json("top", "--from", 50, "--to", 51, *CHAIN)
    assert sorted((row["run"], row["generation"]) for row in ranked) == [
        ("exp-0", 50), ("exp-2", 50), ("exp-2", 51)]
    assert lastin.run("profile", *CHAIN).stderr.startswith("Run exp-1 is left out: ")


def test_compare_tells_two_runs_of_one_name_apart(lastin):
    for job in 1, 2:
        simulate(lastin, "a", job, 2, 50, [])
    before, after = (row["selector"] for row in lastin.json("runs"))
    text = lastin.run("compare", before, after).stdout
    assert f"in {before}," in text and f"in {after}:" in text
