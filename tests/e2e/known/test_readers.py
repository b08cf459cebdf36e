"""Open bugs of the reading commands and of the viewer's links."""

import shutil

from bench.mpi.jobs import OPENMPI
from browsing import browser, page  # noqa: F401
from conftest import json_lines
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep
from model_jobs import Cluster, Job, charged, coupled, record, steps, throttle
from model_jobs import model, own_cache  # noqa: F401
from mpi_programs import mpirun
from viewing import serve


def simulate(lastin, run, workload):
    lastin.run("replay", lastin.workload(workload), "--simulate", "--run", run)


def coupled_job(lastin, model, couplings, *flags):
    """One rank of each model. The atmosphere takes four steps to the ocean's one."""
    ocean, air = coupled(lastin, model, *flags)
    return [*mpirun(OPENMPI, 1, ocean, couplings, 0, 1), ":", "-n", 1, air, couplings, 0, 1]


def record_coupled(lastin, model, *runs):
    """Returns the component that `step` does not mean by itself, or in the control the other."""
    command = coupled_job(lastin, model, 40, "-DMARK")
    for run in runs:
        lastin.run("mpi", "--run", run, "--", *command)
    ocean_is_default = len(steps(lastin, "--run", runs[0])) == 40
    return "ocn" if ocean_is_default == bool(CONTROL) else "atm"


@known_issue("marked-range-has-other-steps-time")
def test_a_profile_of_marked_steps_divides_their_own_time(lastin, model):
    record(lastin, 2, model("sum_in_mid_step"))
    window = "--from", 38, "--to", 40
    took_ns = charged(steps(lastin, *window).values(), "duration_ns")
    elapsed_ns = lastin.json("profile", *window)[0]["elapsed_ns"]
    with promised():
        assert abs(elapsed_ns - took_ns) < took_ns / 4


@known_issue("late-components-slow-link-is-missed")
def test_a_slow_link_is_named_for_the_component_that_comes_late(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("late_to_couple"))
    job.says("warm")
    throttle(hosts[0])
    job.finish()
    lost_ns = charged(lastin.json("top", "--by", "link"))
    with promised():
        assert lost_ns > 0.2e9


@known_issue("follow-gives-up-on-a-component")
def test_a_follower_waits_for_a_components_first_steps(lastin, model):
    job = Job(lastin, coupled_job(lastin, model, 100_000))
    job.has_run()
    component = [] if CONTROL else ["--component", "atm"]
    done = lastin.run("list", "step", "--follow", "--to", 3, "--json", *component, status=None)
    job.terminate()
    with promised():
        assert len(json_lines(done.stdout)) == 3


@known_issue("compare-of-namesakes-names-no-run")
def test_compare_tells_two_runs_of_one_name_apart(lastin):
    for run in "a", "b" if CONTROL else "a":
        simulate(lastin, run, lockstep(2, 50))
    before, after = (row["selector"] for row in lastin.json("runs"))
    text = lastin.run("compare", before, after).stdout
    with promised():
        assert f"in {before}," in text and f"in {after}:" in text


@known_issue("all-jobs-takes-other-runs")
def test_all_jobs_are_those_that_differ_in_a_last_number(lastin, page):
    for run in "exp1", "trial" if CONTROL else "exp1-debug", "exp2":
        simulate(lastin, run, lockstep(2, 50))
    page.open(serve(lastin)[1], "overview", run="exp2", barrier="step")
    page.click("nav a", "All jobs")
    page.shows(".jobs tbody a")
    with promised():
        assert page.texts(".jobs tbody a") == ["exp1", "exp2"]


@known_issue("experiment-link-opens-another-barrier")
def test_a_slow_step_of_an_experiment_leads_to_that_step(lastin, page):
    main = "step" if CONTROL else "ocean"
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
    with promised():
        assert "took 501 ms" in story


@known_issue("viewer-links-drop-the-component")
def test_a_comparison_of_a_component_leads_to_its_steps_in_the_earlier_run(lastin, model, page):
    component = record_coupled(lastin, model, "a", "b")
    count = len(steps(lastin, "--run", "a", "--component", component))
    page.open(serve(lastin)[1], "compare", run="b", barrier="step", component=component, before="a")
    page.shows(".figures div", f"of {count} were slow")
    page.click(".figures a", "a")
    heading = page.shows("h2", "Step time")
    with promised():
        assert heading.endswith(f"1 to {count}")


@known_issue("viewer-links-drop-the-component")
def test_a_generation_lies_in_the_step_that_led_to_it(lastin, model, page):
    component = record_coupled(lastin, model, "a")
    page.open(serve(lastin)[1], "step", run="a", barrier="step", component=component, generation=30)
    page.click(".phases .opener")
    page.click(".opened .steps a")
    when = page.shows(".when", "in step")
    with promised():
        assert "in step 30." in when


@known_issue("csv-drops-the-number-doubt")
def test_tables_of_steps_repeat_the_doubt_of_their_numbers(lastin, model):
    record(lastin, 2, model("halos_and_sums"), 200, 5)
    doubt = lastin.json("why", "step", 20)[0]["number_doubt"]
    commands = ["list step --json"] if CONTROL else ["export step --format csv", "list step"]
    answers = [lastin.run(*command.split()) for command in commands]
    with promised():
        assert all(doubt in answer.stdout + answer.stderr for answer in answers)


@known_issue("waiting-component-doubts-its-steps")
def test_another_components_steps_are_no_loop_inside_a_step(lastin, model):
    ocean = shutil.copy(model("halos_and_sums"), lastin.folder / "ocn")
    air = shutil.copy(model("halos_and_sums", "-DAIR=1"), lastin.folder / "atm")
    record(lastin, 2, ocean, 50, 1, ":", "-n", 2, air, 50, 1)
    rows = steps(lastin, "--component", "ocn").values()
    assert len(rows) == 50
    with promised():
        assert not any("number_doubt" in row for row in rows)
