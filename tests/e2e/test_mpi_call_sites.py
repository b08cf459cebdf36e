"""A call is known by its whole stack."""

import re
import struct
import subprocess

import pytest

from bench.mpi.jobs import OPENMPI
from mpi_programs import build, record, sanitizer_options, saved  # noqa: F401
from test_mpi_harmless import build_plain

SHORT = "global_sum:11 > layer4:10 > layer3:9 > layer2:8 > layer1:7 > MPI_Barrier"


@pytest.mark.parametrize("wrappers, solvers_call", [(5, "main:32 > "), (12, "main:32 > .. > ")])
def test_calls_through_the_same_wrappers_are_told_apart(lastin, build, wrappers, solvers_call):
    record(lastin, OPENMPI, 2, build(OPENMPI, "deep_wrappers.c"), wrappers)
    records = saved(lastin)
    assert [one["call"] for one in records] == ([SHORT] + [solvers_call + SHORT] * 3) * 60
    ops = [one["chain"][0]["op"].split(" (")[0] for one in records[4:7]]
    assert ops[:2] == ["main:32-31", "main:31-32"] and ops[2].startswith("loop around ")


@pytest.mark.parametrize("case", ["pairs", "recursion", "coroutines"])
def test_collectives_keep_their_names_after_odd_stacks(lastin, case):
    record(lastin, OPENMPI, 1, build_plain(lastin.folder / "model", "many_places.c"), case)
    records = saved(lastin)
    calls = [re.sub(r":\d+", "", one["call"] or "") for one in records]
    assert calls == [f"main > {name} > MPI_Barrier" for name in ["check"] + ["solve"] * 3] * 60
    if case != "pairs":
        assert "(MPI_Send to check)" in records[4]["chain"][0]["op"]


@pytest.mark.parametrize("case", ["deep", "crowded"])
def test_an_op_says_so_if_its_callers_were_left_out(lastin, case):
    record(lastin, OPENMPI, 1, build_plain(lastin.folder / "model", "many_places.c"), case)
    ops = [one["chain"][0]["op"] for one in saved(lastin)[4:6]]
    assert [op.endswith(", from any caller") for op in ops] == [True, False], ops


def test_a_call_from_a_patched_library_does_not_wait_for_the_loaders_lock(lastin):
    """Such a library is looked up as all are before glibc 2.35."""
    library = build_plain(lastin.folder / "libtask.so", "own_habits.c", "-D_GNU_SOURCE", "-shared",
                          "-fPIC")
    program = lastin.folder / "task"
    subprocess.run([OPENMPI.tool("mpicc"), library, "-o", program], check=True)
    image = bytearray(library.read_bytes())
    headers, = struct.unpack_from("Q", image, 32)
    size, count = struct.unpack_from("HH", image, 54)
    struct.pack_into("Q", image, 32, len(image))
    library.write_bytes(image + image[headers:headers + size * count])
    record(lastin, OPENMPI, 1, program, "loaders_lock", timeout=60)
    calls = [re.sub(r":\d+", "", one["call"]) for one in saved(lastin)]
    assert calls == ["main > steps > MPI_Barrier"] * 30
