"""The commands and the API give one account of an MPI run's time."""

import pytest
import requests

from bench.mpi.jobs import OPENMPI
from mpi_programs import build, record, sanitizer_options  # noqa: F401
from viewing import serve

MS = 1_000_000


@pytest.fixture
def model(lastin, build):  # noqa: F811
    record(lastin, OPENMPI, 2, build(OPENMPI, "harder_solves.c"))
    return lastin


def test_a_solver_is_charged_its_further_iterations_after_they_have_become_usual(model):
    def solver_ns(*window, part="lost_ns"):
        return sum(row[part] for row in model.json("top", "--by", "op", *window)
                   if row["op"] == "solver")
    assert solver_ns() > 0.8 * 200 * 4 * MS
    assert solver_ns("--from", 351, "--to", 399) > 0.8 * 49 * 4 * MS
    assert solver_ns("--from", 351, "--to", 399, part="drift_ns") > 0.8 * 49 * 4 * MS


def test_no_part_exceeds_its_whole_and_the_api_agrees(model):
    url = f"{serve(model)[1]}api/runs/{model.json('runs')[0]['run']}/barriers/step"

    def api(route, **query):
        return requests.get(f"{url}/{route}", params=query, timeout=60).json()

    for first, last in (1, 400), (90, 110), (190, 260), (300, 300):
        window, query = ("step", "--from", first, "--to", last), {"from": first, "to": last}
        steps = model.json("list", *window)
        most_ns = 1.001 * sum(step["duration_ns"] for step in steps)
        for by in "node", "host", "op":
            rows = model.json("top", *window, "--by", by)
            assert api("top", by=by, **query)["rows"] == rows
            assert all(row["steps"] <= row["of_steps"] == len(steps) for row in rows)
            assert sum(row["lost_ns"] for row in rows) <= most_ns
            assert api("profile", by=by, **query)["rows"] == model.json(
                "profile", *window, "--by", by)
        ops = model.json("profile", *window)
        assert sum(row["path_ns"] for row in ops) == pytest.approx(ops[0]["elapsed_ns"], rel=0.001)
        whole = api("breakdown", **query)["whole"]
        parts = ("work", "imbalance", "messages", "noise", "other")
        assert sum(whole[f"{part}_ns"] for part in parts) == pytest.approx(
            ops[0]["elapsed_ns"], rel=0.01)


def test_the_first_generation_leaves_out_lastins_start(lastin, build):  # noqa: F811
    record(lastin, OPENMPI, 1, build(OPENMPI, "sleepers.c"), 1000, 0)
    [first] = lastin.json("why", "world", 0)
    on_path_ns = sum(link["duration_ns"] + link["wait_ns"] for link in first["chain"])
    assert first["duration_ns"] == pytest.approx(on_path_ns, abs=MS / 10)
