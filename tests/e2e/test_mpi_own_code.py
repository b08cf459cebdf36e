"""A cause says whose code ran, and in which state: in rare ops, libraries and coupled models."""

import os
import subprocess

import pytest

from bench.mpi.jobs import OPENMPI, PROGRAMS
from mpi_programs import build, record, sanitizer_options  # noqa: F401
from unstalled import unstalled

HALF_AN_OUTPUT_S = 0.075

each_transport = pytest.mark.parametrize("transport", ["auto", "udp"])


def over(transport):
    return {"env": {**os.environ, "LASTIN_TRANSPORT": transport}}


@each_transport
@pytest.mark.parametrize("every, writer, slow_steps", [
    (45, -1, 0), (45, 1, 0), (10, -1, 0), (6, -1, 20)])
def test_output_has_its_state_and_stack(
        lastin, build, every, writer, slow_steps, transport):  # noqa: F811
    program = build(OPENMPI, "sleepers.c"), every, writer, slow_steps
    unstalled(lastin, HALF_AN_OUTPUT_S,
              lambda: record(lastin, OPENMPI, 2, *program, **over(transport)))
    [step] = lastin.json("why", "step", 90)
    cause = next(one for one in step["causes"] if one["kind"] == "op")
    assert cause["excess_ns"] > 75_000_000 and cause["state"] == "blocked"
    assert "write_history" in [frame["function"] for frame in cause["stack"]]


def test_work_between_two_calls_into_a_deep_library_is_named_by_the_programs_lines(
        lastin):
    library = lastin.folder / "libdeep.so"
    subprocess.run([OPENMPI.tool("mpicc"), "-O2", "-shared", "-fPIC", "-DLIBRARY",
                    PROGRAMS / "deep_library.c", "-o", library], check=True)
    program = OPENMPI.build(PROGRAMS / "deep_library.c", lastin.folder, "-Wl,--no-as-needed",
                            "-ldeep", "-L..")
    record(lastin, OPENMPI, 2, "env", f"LD_LIBRARY_PATH={lastin.folder}", program)
    [late] = lastin.json("why", "world", 78)
    cause = late["cause"]
    assert cause["node"] == 1 and "deep_library.c:" in cause["source"]
    assert cause["op"].startswith("main:")
    assert cause["op"].endswith("(library_solve to assemble > library_gather)")
    assert "assemble:" in late["call"]


@each_transport
def test_coupled_models_without_lines_are_not_held_against_each_other(
        lastin, build, transport):  # noqa: F811
    quick, slow = (build(OPENMPI, "sleepers.c", "-g0", f"-DWORK_US={us}") for us in (1000, 9000))
    record(lastin, OPENMPI, 3, quick, 1000, 0, ":", "-n", 1, slow, 1000, 0, **over(transport))
    arrivals = [one["chain"][0] for one in lastin.json("list", "world", "--chains")[50:]]
    typical_ns = [link["typical_ns"] for link in arrivals
                  if link["node"] == 3 and link["typical_ns"]]
    assert typical_ns and min(typical_ns) > 8_000_000
    assert "always" not in [row["pattern"] for row in lastin.json("top", "--by", "node")
                            if row["node"] == 3 and row["share"] > 0.5]
