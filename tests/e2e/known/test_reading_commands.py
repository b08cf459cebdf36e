"""Wrong answers from the reading commands, the HTTP API and the viewer, on whole records."""

import json
import re
import signal
import time
import urllib.request
from urllib.parse import urljoin

import pytest
from selenium.webdriver import ActionChains

from browsing import browser, page  # noqa: F401
from conftest import json_lines, wait_until
from known_issues import known_issue, promised
from live_run import FOREVER, lockstep, wait_for_saved
from mpi_programs import build  # noqa: F401
from run_shapes import delay, model  # noqa: F401
from standing import Collectors
from viewing import serve

MS = 1_000_000


def get(url, route):
    with urllib.request.urlopen(urljoin(url, f"api/runs/{route}")) as answer:
        return json.load(answer)


@known_issue("step-at-usual-from-the-end")
def test_step_at_holds_early_steps_against_early_steps(lastin, model):
    lastin.run(*model("slows_down"))
    [found] = lastin.json("why", "step", 10)
    [named] = lastin.json("why", "step", 10, "--step-at", "cfl_check")
    assert named["generations"] == found["generations"]
    with promised():
        assert named["usual_ns"] == pytest.approx(found["usual_ns"], rel=0.5)


@known_issue("step-at-takes-the-set-up")
def test_step_at_finds_the_loop_on_a_part_of_the_ranks(lastin, model):
    lastin.run(*model("output_rank", ranks=3))
    assert lastin.json("why", "step", 50)[0]["state"] == "saved"
    [named] = lastin.json("why", "step", 50, "--step-at", "cfl_check")
    with promised():
        assert named["state"] == "saved"


@known_issue("viewer-compares-set-up-loop")
def test_the_api_compares_the_loops_that_the_command_does(lastin, model):
    long_job = lastin.start(*model("balances_first"))
    wait_for_saved(lastin, 1)
    lastin.run(*model("plain"))
    long_job.communicate(timeout=120)
    [printed] = lastin.json("compare", "balances_first", "plain")
    assert printed["before"]["saved"] == 700
    _, url = serve(lastin)
    answer = get(url, "plain/barriers/step/compare?before=balances_first")
    with promised():
        assert answer["before"] == printed["before"]


@known_issue("perfetto-step-chain-at-its-end")
def test_a_trace_draws_a_steps_cause_where_it_ran(lastin, model):
    lastin.run(*model("two_phases"))
    [step] = lastin.json("why", "step", 30)
    made_of = step["generations"]
    delayed = max(lastin.json("list", "world", "--from", made_of["first"], "--to", made_of["last"]),
                  key=lambda one: one["duration_ns"])
    assert step["triggered_ns"] - delayed["triggered_ns"] > 45 * MS
    trace = lastin.run("export", "step", "--format", "perfetto", "--from", 30, "--to", 30).stdout
    ops = [one for one in json.loads(trace)["traceEvents"] if one.get("cat") in ("op", "cause")]
    drawn = max(ops, key=lambda one: one["dur"])
    with promised():
        assert (drawn["ts"] + drawn["dur"]) * 1000 <= delayed["triggered_ns"] + MS


@known_issue("top-cuts-the-worst-step")
def test_a_long_name_does_not_cost_a_row_its_worst_step(lastin):
    name = "main3d:163-171 (rhs3d_mod::rhs3d to step2d_mod::step2d > mp_exchange2d)"
    workload = lockstep(4, 400, delays=[{**delay(1, 370, 50_000), "op": name}])
    workload["ops"][0]["name"] = name
    lastin.run("replay", lastin.workload(workload), "--simulate")
    assert lastin.json("top", "--by", "node")[0]["worst"]["generation"] == 370
    tables = [lastin.run("top", "--by", by).stdout for by in ("node", "op")]
    with promised():
        assert all("step 370:" in table for table in tables), tables


# A gap that begins at a column's edge leaves no column partly saved.
@known_issue("dropped-steps-lower-columns", always=False)
def test_a_column_with_dropped_steps_shows_a_true_mean_step(lastin, page):  # noqa: F811
    collectors = Collectors(lastin).start().ready()
    job = lastin.start("replay", lastin.workload(lockstep(2, FOREVER, us=2000)),
                       "--buffer-records", 64, *collectors.flags)
    wait_for_saved(lastin, 50, *collectors.flags)
    collectors.send(signal.SIGSTOP)
    time.sleep(3)
    collectors.send(signal.SIGCONT)

    def first_dropped():
        listed = lastin.run("list", "step", "--json", *collectors.flags, status=None)
        rows = json_lines(listed.stdout)
        return next((row["generation"] for row in rows if row["state"] == "dropped"), None)

    gap = wait_until(first_dropped, what="a dropped step")
    job.terminate()
    job.communicate(timeout=60)
    _, url = serve(lastin, *collectors.flags)
    page.open(url, "time", **{"from": gap - 1, "to": gap + 500})
    ActionChains(page.driver).move_to_element(page.find(".column")).perform()
    figure, unit = re.search(r"([\d.]+) (\w+) each", page.shows(".tip", "each")).groups()
    with promised():
        assert unit == "s" or (unit == "ms" and float(figure) >= 2)
