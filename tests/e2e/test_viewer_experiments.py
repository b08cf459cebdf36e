"""The viewer's ways between an experiment and its jobs."""

from browsing import browser, page  # noqa: F401
from live_run import lockstep
from model_jobs import model, own_cache, record  # noqa: F401
from mpi_programs import sanitizer_options  # noqa: F401
from selenium.webdriver import Keys
from viewing import serve


def serve_restarts(lastin, model):
    """Steps 191 to 200 run twice."""
    for run, first, last in ("exp-1", 1, 200), ("exp-2", 191, 400):
        record(lastin, 1, model("restart_job"), first, last, 0, run=run)
    return serve(lastin)[1]


def go_to(page, text):
    page.find("input[aria-label='Go to step']").send_keys(text, Keys.ENTER)


def test_a_step_that_ran_twice_names_its_other_job(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-*", generation=195)
    page.shows(".story h1", "Step 195")
    page.shows(".story a", "exp-1")


def test_a_step_of_an_experiment_leads_to_those_of_its_other_jobs(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-*", generation=150)
    page.shows(".story h1", "Step 150")
    go_to(page, "300")
    page.shows(".story h1", "Step 300 took")


def test_a_time_leads_to_a_step_of_an_experiment(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-*")
    [step] = lastin.json("why", "step", 150, "--run", "exp-1")
    at = f"+{(step['triggered_ns'] - step['duration_ns'] / 2) / 1e9:.6f}s"
    go_to(page, at)
    page.shows(".story h1", "Step 150 took")


def test_a_comparison_of_two_jobs_lets_go_of_a_range_that_one_lacks(lastin, model, page):
    page.open(serve_restarts(lastin, model), "overview", run="exp-2", **{"from": 300, "to": 350})
    page.click("nav a", "Compare")
    page.shows(".figures", "of 200 ", "of 210 ")


def simulate(lastin, run, workload):
    lastin.run("replay", lastin.workload(workload), "--simulate", "--run", run)


def test_all_jobs_are_those_that_differ_in_a_last_number(lastin, page):
    for run in "exp1", "exp1-debug", "exp2":
        simulate(lastin, run, lockstep(2, 50))
    page.open(serve(lastin)[1], "overview", run="exp2", barrier="step")
    page.click("nav a", "All jobs")
    page.shows(".jobs tbody a")
    assert page.texts(".jobs tbody a") == ["exp1", "exp2"]


def test_a_slow_step_of_an_experiment_leads_to_that_step(lastin, page):
    main = "ocean"
    after = [{"barrier": main, "lag": 1}]
    workload = {
        "nodes": 2, "steps": 200, "barriers": {"coupler": "all", main: "all"},
        "ops": [{"name": "couple", "us": 100, "every": 2, "after": after, "arrive": "coupler"},
                {"name": "work", "us": 1000, "after": after, "arrive": main}],
        "delays": [{"op": "work", "node": 1, "step": 60, "us": 500_000}]}
    simulate(lastin, "exp-1", workload)
    page.open(serve(lastin)[1], "overview", run="exp-*")
    page.shows(".steps tbody tr", "501 ms")
    page.click(".steps tbody a")
    story = page.shows(".story h1")
    assert "took 501 ms" in story
