"""Open bugs in what the viewer says."""

from browsing import browser, page  # noqa: F401
from conftest import wait_until
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep
from model_jobs import model, own_cache, record  # noqa: F401
from selenium.webdriver import Keys
from viewing import serve


def serve_restarts(lastin, model):
    """Steps 191 to 200 run twice."""
    for run, first, last in ("exp-1", 1, 200), ("exp-2", 191, 400):
        record(lastin, 1, model("restart_job"), first, last, 0, run=run)
    return serve(lastin)[1]


def go_to(page, text):
    page.find("input[aria-label='Go to step']").send_keys(text, Keys.ENTER)


@known_issue("viewer-forgets-the-experiment")
def test_a_step_that_ran_twice_names_its_other_job(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-*", generation=195)
    page.shows(".story h1", "Step 195")
    [text] = page.texts("main")
    with promised():
        assert "exp-1" in text


@known_issue("viewer-forgets-the-experiment")
def test_a_step_of_an_experiment_leads_to_those_of_its_other_jobs(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-*", generation=150)
    page.shows(".story h1", "Step 150")
    go_to(page, "160" if CONTROL else "300")
    page.lacks(".story h1", "Step 150")
    with promised():
        assert page.shows(".story h1").startswith(("Step 160 took", "Step 300 took"))


@known_issue("experiment-page-refuses-a-time")
def test_a_time_leads_to_a_step_of_an_experiment(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-1" if CONTROL else "exp-*")
    [step] = lastin.json("why", "step", 150, "--run", "exp-1")
    at = f"+{step['triggered_ns'] / 1e9:.6f}s"
    lastin.run("why", "step", "--at", at, "--run", "exp-*")
    go_to(page, at)
    with promised():
        wait_until(lambda: page.texts(".story h1"), 30 if CONTROL else 3, "a step")


@known_issue("finished-run-says-so-far")
def test_a_run_that_is_over_promises_no_further_step(lastin, page):
    kill = {"kind": "kill", "node": 1, "at_us": 50_000 if CONTROL else 100}
    lastin.run("replay", lastin.workload(lockstep(2, 100, simulation={"faults": [kill]})),
               "--simulate", status=None)
    assert lastin.json("runs")[0]["state"] == "failed"
    page.open(serve(lastin)[1])
    text = page.shows("main", "saved")
    with promised():
        assert "so far" not in text
