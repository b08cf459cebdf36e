"""What a late op was doing: its thread's state, its stack, and the thread that it waited for."""

import functools
import subprocess

import pytest

from bench.mpi import jobs
from mpi_programs import RANKS, each_library, record, sanitizer_options, saved  # noqa: F401

STEPS = 220
DELAYED = range(20, STEPS, 5)


def causes(lastin, steps=DELAYED, ranks=2):
    """Each delayed step's causes on the last rank. A busy machine adds others."""
    records = saved(lastin)
    return [[cause for cause in records[step].get("causes", []) if cause["node"] == ranks - 1]
            for step in steps]


def functions(cause):
    return [frame["function"] for frame in cause["stack"]]


def check_nearly_all(steps, is_right):
    wrong = [step for step in steps if not any(is_right(cause) for cause in step)]
    assert len(wrong) <= len(steps) // 20, wrong


def check_doing(lastin, state, *stack):
    """`stack` is some of its functions, innermost first."""
    check_nearly_all(causes(lastin), lambda cause: cause["state"] == state and [
        name for name in functions(cause) if name in stack] == list(stack))


@pytest.fixture(scope="module")
def compile_c(tmp_path_factory):
    """With no sanitizer, which would hold signals back and put its own frames on the stack."""
    @functools.cache
    def compile_once(name, *flags, compiler="gcc", library=jobs.OPENMPI):
        program = tmp_path_factory.mktemp("programs") / "program"
        subprocess.run(
            ["env", f"OMPI_CC={compiler}", f"mpicc.{library.name}", "-O2", "-g", "-pthread", *flags,
             f"-I{jobs.ROOT}/include", jobs.PROGRAMS / name, "-o", program, f"-L{jobs.BUILD}/lib",
             f"-Wl,-rpath,{jobs.BUILD}/lib", "-llastin-regions"], check=True)
        return program
    return compile_once


@pytest.mark.parametrize("kind, state", [
    ("sleep", "blocked"), ("write", "blocked"), ("stop", "stopped"), ("faults", "running"),
    ("subnormals", "running"), ("neighbour", "runnable")])
def test_state_and_guilty_function(lastin, compile_c, kind, state):
    record(lastin, jobs.OPENMPI, 2, compile_c("states.c"), kind, STEPS)
    check_doing(lastin, state, f"in_{kind}", "main")


@each_library
def test_why_says_it(lastin, compile_c, library):
    record(lastin, library, 2, compile_c("states.c", library=library), "write", 21, 300)
    text = " ".join(lastin.run("why", "world", 20).stdout.split())
    assert "rank 1 was blocked in " in text and "write, called from in_write (" in text, text


@pytest.mark.parametrize("flags", [(), ("-O0",), ("-fno-omit-frame-pointer",)], ids=str)
def test_callers_that_need_a_frame_pointer(lastin, compile_c, flags):
    record(lastin, jobs.OPENMPI, 2, compile_c("states.c", *flags), "array", STEPS)
    check_nearly_all(causes(lastin),
                     lambda cause: functions(cause)[-3:] == ["with_array", "in_array", "main"])


def test_a_sleep_that_is_over_before_its_op_is_overdue(lastin, compile_c):
    """The first shows that there is one to look for."""
    record(lastin, jobs.OPENMPI, 2, compile_c("states.c"), "early_sleep", 125)
    first, *later = causes(lastin, range(20, 125, 5))
    assert any(cause["state"] == "blocked" and "physics" not in functions(cause) for cause in first)
    check_nearly_all(later, lambda cause: "in_sleep" in functions(cause))


def test_lines_with_clang(lastin, compile_c):
    record(lastin, jobs.OPENMPI, 2, compile_c("states.c", compiler="clang"), "sleep", STEPS)
    lines = (jobs.PROGRAMS / "states.c").read_text().splitlines()
    sleep_line = lines.index("KEPT void in_sleep(void) {") + 2
    check_nearly_all(causes(lastin), lambda cause: "states.c:" in cause["source"] and any(
        frame["function"] == "in_sleep" and frame["source"].endswith(f"states.c:{sleep_line}")
        for frame in cause["stack"]))


@pytest.mark.parametrize("kind, state", [
    ("collector", "running"), ("loop", "running"), ("sleep", "blocked")])
def test_python(lastin, kind, state):
    record(lastin, jobs.OPENMPI, 2, "/usr/bin/python3", jobs.PROGRAMS / "states.py", kind, STEPS)
    check_doing(lastin, state, f"in_{kind}", "run")


def test_python_frames_of_calls_through_ctypes(lastin, compile_c):
    library = compile_c("meeting.c", "-shared", "-fPIC")
    record(lastin, jobs.OPENMPI, 2, "/usr/bin/python3", jobs.PROGRAMS / "states.py", "sleep", STEPS,
           library)
    check_nearly_all(causes(lastin), lambda cause: " > run:" in cause["op"] and (
        " > meet_the_others:" in cause["op"]))


@pytest.mark.parametrize("compiler", ["gcc", "clang"])
@pytest.mark.parametrize("marks, op", [("regions", "plankton"), ("plain", "biology")])
@pytest.mark.parametrize("delay, state", [("compute", "running"), ("sleep", "blocked")])
def test_the_openmp_thread_waited_for(lastin, compile_c, compiler, marks, op, delay, state):
    program = compile_c("team.c", "-fopenmp", compiler=compiler)
    ranks = RANKS // 2
    record(lastin, jobs.OPENMPI, ranks, program, marks, delay, 120)
    check_nearly_all(causes(lastin, range(20, 120, 5), ranks), lambda cause: (
        cause["op"].startswith(op) and cause["state"] == state and "biology" in functions(cause)))


@pytest.mark.parametrize("manner", ["plain", "own_signal", "held_signal"])
def test_the_program_notices_nothing(lastin, compile_c, manner):
    record(lastin, jobs.OPENMPI, 2, compile_c("undisturbed.c"), manner)
    assert any("nap_often" in functions(cause)
               for step in causes(lastin, range(3, 42, 4)) for cause in step)
