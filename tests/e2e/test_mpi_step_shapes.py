"""The model's own step numbers, and causes that name no rank in error, on awkward programs."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from urllib.parse import urljoin

import pytest

from bench.mpi import jobs
from conftest import wait_until
from mpi_programs import build, counts, mpirun, record, sanitizer_options  # noqa: F401
from viewing import serve

STEPS, LATE, LATE_NS = 60, 40, 400_000_000


@pytest.fixture
def model(lastin, build):  # noqa: F811
    def run(shape, transport="auto", library=jobs.OPENMPI):
        return record(lastin, library, 2, build(library, "step_shapes.c"), shape,
                      env={**os.environ, "LASTIN_TRANSPORT": transport})
    return run


def charged_ns(step, rank):
    return sum(cause["excess_ns"] for cause in step["causes"]
               if (cause["kind"], cause["scope"], cause["node"]) == ("op", "node", rank))


def is_late(lastin, step, turn=LATE):
    """By the ranks' own clocks, rank 1 ended that turn's work so long after all others."""
    ended_ns = {path.suffix: int(path.read_text().splitlines()[turn].split()[0])
                for path in lastin.folder.glob("clocks.*")}
    late_ns = ended_ns.pop(".1") - max(ended_ns.values())
    assert late_ns > LATE_NS / 4, "another rank lost about as much"
    return step["duration_ns"] > 0.9 * late_ns and charged_ns(step, 1) > late_ns / 2


@pytest.mark.parametrize("shape", ["call_first", "one_marks"])
def test_work_after_a_steps_last_collective_is_that_steps(lastin, model, shape):
    model(shape)
    assert is_late(lastin, lastin.json("why", "step", LATE)[0])
    profile = lastin.json("profile", "--from", LATE, "--to", LATE)
    assert max(row["path_ns"] for row in profile) > LATE_NS / 2


@pytest.mark.parametrize("shape, library", [("bare", jobs.OPENMPI), ("persistent", jobs.MPICH)])
def test_marks_keep_their_order_between_hosts_and_lower_ones_change_nothing(
        lastin, model, shape, library):
    model(shape, "udp", library)
    made_of = [(step["generation"], step["generations"]["first"], step["generations"]["last"])
               for step in lastin.json("list", "step")]
    assert made_of == [(n, 2 * n - 2, 2 * n - 1) for n in range(1, 5 * STEPS + 1)]


def test_step_numbers_may_jump_as_far_as_a_long_goes(lastin, model):
    model("far_apart")
    assert counts(lastin) == {"world": STEPS}
    late = LATE * 86400 + 2**62
    assert is_late(lastin, lastin.json("why", "step", late)[0])
    assert lastin.json("why", "step", late + 1)[0]["state"] == "dropped"
    assert late in [row["generation"] for row in lastin.json("top")]
    assert 1 in [row["node"] for row in lastin.json("top", "--by", "node")]
    assert [step["state"] for step in lastin.json("list", "step")].count("saved") == STEPS
    lastin.run("export", "step", "--format", "perfetto", stdout=subprocess.DEVNULL)
    lastin.run("verify")


def test_a_communicator_that_is_made_at_its_first_use_shifts_no_number(lastin, model):
    model("lazy")
    steps = lastin.json("list", "step")
    assert len(steps) == STEPS and is_late(lastin, steps[LATE - 1])


def test_naming_the_call_that_was_found_gives_the_same_steps(lastin, model):
    model("unmarked_call_first")
    found = lastin.json("list", "step")
    named = lastin.json("list", "step", "--step-at", "agree")
    assert is_late(lastin, named[3], 4)
    assert [step["generations"] for step in named] == [step["generations"] for step in found]


def test_marked_steps_outlast_their_communicator(lastin, model):
    model("moving")
    for flags, numbers in {(): range(1, 3 * STEPS + 1), ("--follow",): range(1, 3 * STEPS + 1),
                           ("--from", 170, "--to", 172): range(170, 173)}.items():
        assert [(step["generation"], step["state"]) for step in lastin.json("list", "step", *flags)
                ] == [(number, "saved") for number in numbers]
    assert "Step 170 took" in lastin.run("why", "step", 170).stdout
    assert is_late(lastin, lastin.json("why", "step", LATE)[0])


@pytest.mark.parametrize("ending", ["halos_and_final_output", "one_call_halos_and_final_output"])
def test_a_final_output_as_long_as_a_step_is_no_step(lastin, build, ending):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "endings.c"), ending)
    assert len(lastin.json("list", "step")) == 30


def test_a_final_output_that_nothing_tells_from_a_step_is_in_doubt(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "endings.c"), "final_output")
    steps = lastin.json("list", "step")
    assert len(steps) == 30 or (len(steps) == 31 and "number_doubt" in steps[30])


def test_a_marked_steps_phases_add_up_to_it(lastin, model):
    model("call_first")
    url = urljoin(serve(lastin)[1], f"/api/runs/{lastin.json('runs')[0]['run']}/barriers/step/")
    for step in lastin.json("list", "step")[LATE - 1:LATE + 1]:
        phases = json.load(urllib.request.urlopen(f"{url}generations/{step['generation']}/phases"))
        assert sum(row["duration_ns"] for row in phases["rows"]) == step["duration_ns"]
        assert (step["margin_ns"] or 0) <= 1.1 * step["duration_ns"]


def test_a_rank_that_was_slow_once_is_not_charged_when_all_are(lastin, model):
    model("slow_once")
    assert is_late(lastin, lastin.json("why", "step", 20)[0], 20)
    [step] = lastin.json("why", "step", 40)
    assert charged_ns(step, 1) < LATE_NS / 2 and step["cause"]["scope"] == "all"


def test_a_region_name_in_every_step_ends_no_steps(lastin, model):
    model("numbered_regions")
    assert len(lastin.json("list", "step")) == 6000


def test_a_rank_that_spins_on_a_late_ones_memory_did_not_do_alike(lastin, model):
    model("spinning")
    [step] = lastin.json("why", "step", LATE)
    assert step["duration_ns"] > 0.9 * LATE_NS and charged_ns(step, 0) < LATE_NS / 2
    assert sum(cause["excess_ns"] for cause in step["causes"] if cause["scope"] == "all") == 0


def test_named_steps_have_their_generations_ties(lastin, model):
    model("call_first", "udp")
    world = lastin.json("list", "world")
    steps = lastin.json("list", "step", "--step-at", "agree")
    assert [step["last"] for step in steps] == [one["last"] for one in world]


def test_marks_are_the_steps_after_a_long_set_up(lastin, model):
    model("marks_after_set_up")
    assert [step["generation"] for step in lastin.json("list", "step")] == [*range(1, STEPS + 1)]


@pytest.mark.fault
def test_a_stop_of_the_whole_job_is_no_ranks(lastin, build):  # noqa: F811
    program = build(jobs.OPENMPI, "step_shapes.c")
    job = lastin.start("mpi", "--", *mpirun(jobs.OPENMPI, 2, program, "suspended"))
    for _ in range(3):
        pids = [int(word) for word in job.stdout.readline().split()]
        wait_until(lambda: all(") T " in Path(f"/proc/{pid}/stat").read_text() for pid in pids),
                   60, "both ranks to stop")
        time.sleep(2 * LATE_NS / 1e9)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    job.communicate(timeout=120)
    # A stop is known for one only if the rank's watchdog gets a core soon after it.
    assert min(charged_ns(lastin.json("why", "step", n)[0], 1) for n in (40, 50, 60)) < LATE_NS
