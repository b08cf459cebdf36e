"""Readers keep to the component that was asked for."""

import base64
import json
import re
import zlib

from bench.mpi.jobs import OPENMPI
from browsing import browser, page  # noqa: F401
from conftest import json_lines
from model_jobs import Job, coupled, model, own_cache, record, steps  # noqa: F401
from mpi_programs import mpirun, sanitizer_options  # noqa: F401
from viewing import serve


def test_compare_takes_the_smaller_component_with_step_at(lastin, model):
    ocn, atm = coupled(lastin, model)
    record(lastin, 1, ocn, 200, 0, 1, ":", "-n", 2, atm, 200, 0, 1)
    rows = lastin.json("compare", "a", "--before", "1-50", "--after", "100-",
                       "--component", "ocn", "--step-at", "cfl_check")
    assert [row["component"] for row in rows] == ["ocn"]


def test_an_experiment_reads_one_components_steps_throughout(lastin, model):
    ocn, atm = coupled(lastin, model, "-DMARK")
    for job, earlier, ocean in (1, 0, 1), (2, 200, 2):
        words = [200, earlier, ocean]
        record(lastin, ocean, ocn, *words, ":", "-n", 3 - ocean, atm, *words, run=f"exp-{job}")
    spans = {(row["first"], row["last"]) for row in lastin.json("runs", "--run", "exp-*")
             if not row["left_out"]}
    assert spans in ({(1, 800), (801, 1600)}, {(1, 200), (201, 400)})


def test_the_report_of_a_component_has_that_components_profile(lastin, model):
    ocn, atm = coupled(lastin, model)
    record(lastin, 1, ocn, 300, 0, 1, ":", "-n", 2, atm, 300, 0, 1)
    flags = ["--component", "atm"]
    [summary] = lastin.json("profile", "--summary", *flags)
    lastin.run("report", "--output", "a.html", *flags)
    answers = json.loads(re.search(r'type="application/json">(.*?)</script>',
                                   (lastin.folder / "a.html").read_text(), re.DOTALL)[1])
    packed = next(answer for question, answer in answers.items() if "summary=true" in question)
    [reported] = json.loads(zlib.decompress(base64.b64decode(packed), -15))["rows"]
    assert reported["load_balance"] == summary["load_balance"]


def coupled_job(lastin, model, couplings, *flags):
    """One rank of each model. The atmosphere takes four steps to the ocean's one."""
    ocean, air = coupled(lastin, model, *flags)
    return [*mpirun(OPENMPI, 1, ocean, couplings, 0, 1), ":", "-n", 1, air, couplings, 0, 1]


def record_coupled(lastin, model, *runs):
    """Returns the component that `step` does not mean by itself."""
    command = coupled_job(lastin, model, 40, "-DMARK")
    for run in runs:
        lastin.run("mpi", "--run", run, "--", *command)
    ocean_is_default = len(steps(lastin, "--run", runs[0])) == 40
    return "atm" if ocean_is_default else "ocn"


def test_a_follower_waits_for_a_components_first_steps(lastin, model):
    job = Job(lastin, coupled_job(lastin, model, 100_000))
    job.has_run()
    component = ["--component", "atm"]
    done = lastin.run("list", "step", "--follow", "--to", 3, "--json", *component, status=None)
    job.terminate()
    assert len(json_lines(done.stdout)) == 3


def test_a_comparison_of_a_component_leads_to_its_steps_in_the_earlier_run(lastin, model, page):
    component = record_coupled(lastin, model, "a", "b")
    count = len(steps(lastin, "--run", "a", "--component", component))
    page.open(serve(lastin)[1], "compare", run="b", barrier="step", component=component, before="a")
    page.shows(".figures div", f"of {count} were slow")
    page.click(".figures a", "a")
    heading = page.shows("h2", "Step time")
    assert heading.endswith(f"1 to {count}")


def test_a_generation_lies_in_the_step_that_led_to_it(lastin, model, page):
    component = record_coupled(lastin, model, "a")
    page.open(serve(lastin)[1], "step", run="a", barrier="step", component=component, generation=30)
    page.click(".phases .opener")
    page.click(".opened .steps a")
    when = page.shows(".when", "in step")
    assert "in step 30." in when
