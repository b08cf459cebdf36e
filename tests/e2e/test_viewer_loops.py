"""The viewer and the traces on MPI models with a set-up loop, or with several phases."""

import json
import urllib.request
from urllib.parse import urljoin

from browsing import browser, page  # noqa: F401
from live_run import wait_for_saved
from mpi_programs import build, sanitizer_options  # noqa: F401
from run_shapes import model  # noqa: F401
from viewing import serve

MS = 1_000_000


def test_the_viewer_follows_and_compares_main_loops(lastin, model, page):  # noqa: F811
    lastin.run(*model("plain"))
    _, url = serve(lastin)
    long_job = lastin.start(*model("balances_first"))
    wait_for_saved(lastin, 1, "--run", "balances_first")
    page.open(url)
    long_job.communicate(timeout=120)
    page.shows("h2", "Step time")

    [printed] = lastin.json("compare", "balances_first", "plain")
    route = "api/runs/plain/barriers/step/compare?before=balances_first"
    with urllib.request.urlopen(urljoin(url, route)) as answer:
        assert json.load(answer)["before"] == printed["before"]
    page.open(url, "compare", run="balances_first")
    saved = [f"of {printed[side]['saved']} were slow" for side in ("before", "after")]
    page.shows(".figures", *saved)
    page.click("a.button", "Swap")
    page.shows(".figures div:first-child", saved[0])
    page.shows(".figures div:last-child", saved[1])


def test_a_trace_draws_a_steps_cause_where_it_ran(lastin, model):  # noqa: F811
    lastin.run(*model("two_phases"))
    [step] = lastin.json("why", "step", 30)
    made_of = step["generations"]
    delayed = max(lastin.json("list", "world", "--from", made_of["first"], "--to", made_of["last"]),
                  key=lambda one: one["duration_ns"])
    assert step["triggered_ns"] - delayed["triggered_ns"] > 45 * MS
    trace = lastin.run("export", "step", "--format", "perfetto", "--from", 30, "--to", 30).stdout
    ops = [one for one in json.loads(trace)["traceEvents"] if one.get("cat") in ("op", "cause")]
    drawn = max(ops, key=lambda one: one["dur"])
    assert (drawn["ts"] + drawn["dur"]) * 1000 <= delayed["triggered_ns"] + MS
