"""Readers keep to the component that was asked for."""

import base64
import json
import re
import zlib

from model_jobs import coupled, model, own_cache, record  # noqa: F401
from mpi_programs import sanitizer_options  # noqa: F401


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
