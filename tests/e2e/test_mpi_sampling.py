"""Sampling harms no job, whether by a perf event or by a signal."""

import json

import pytest

from bench.mpi.jobs import OPENMPI, PROGRAMS
from mpi_programs import record, sanitizer_options, saved  # noqa: F401
from perf_sites import each_site, site  # noqa: F401
from test_mpi_harmless import build_plain

pytestmark = each_site


@pytest.fixture
def run(lastin, site):  # noqa: F811
    def run_there(source, *arguments, ranks=1, flags=()):
        program = build_plain(lastin.folder / "task", source, "-D_GNU_SOURCE", *flags)
        return record(lastin, OPENMPI, ranks, *site.prefix, program, *arguments).stdout
    return run_there


def test_a_late_op_that_blocks_signals_for_a_while_finds_none_pending(run):
    assert run("masked_sections.c") == "0"


def test_so_does_one_that_blocks_them_by_syscall(run):
    assert run("masked_sections.c", flags=[PROGRAMS / "raw_calls.c"]) == "0"


def test_a_long_op_that_is_on_time_gets_no_signal(run):
    assert run("masked_sections.c", "on_time") == "0"


@pytest.mark.fault
def test_a_call_in_which_a_rank_is_stopped_is_not_cut_short(run):
    assert run("often_stopped.c") == "0"


@pytest.mark.fault
def test_nor_is_one_that_it_makes_by_syscall(run):
    assert run("often_stopped.c", flags=[PROGRAMS / "raw_calls.c"]) == "0"


@pytest.mark.fault
def test_a_call_that_is_restarted_after_a_stop_is_not_cut_short(run):
    assert run("often_stopped.c", "without_pauses") == "0"


@pytest.mark.fault
def test_a_first_sleep_after_long_work_is_not_cut_short_by_a_stop(run):
    assert run("stopped_after_work.c") == "0"


def test_polls_in_steps_that_are_on_time_touch_no_timer(run):
    """Of 20,000. A stall makes only one step late."""
    assert int(run("timely_polls.c", flags=["-rdynamic"])) < 500


def test_a_program_that_starts_all_its_perf_events_is_not_sampled_without_end(run):
    """The watchdog wakes for each sample, and 200 ms have room for 1,300."""
    assert int(run("own_counters.c")) < 400


@pytest.mark.parametrize("case", ["plain", "coroutine"])
def test_a_workers_tiny_signal_stack_kills_no_thread(lastin, run, case):
    run("odd_team.c", case, flags=["-fopenmp", "-Wl,-z,now"])
    assert len(saved(lastin)) == 30


@pytest.mark.parametrize("case", ["small_stack", "small_stack_early", "deep_handler"])
def test_odd_signal_stacks_work_as_they_do_alone(lastin, run, case):
    run("own_habits.c", case)
    assert len(saved(lastin)) == 30


@pytest.mark.parametrize("case", [
    "redirect", "own_handler", "outside_signal", "deep_thread", "early_deep_thread"])
def test_descriptors_signals_and_stacks_are_as_the_program_left_them(lastin, run, case):
    run("as_found.c", case, flags=["-Wl,-z,now", *["-fopenmp"] * ("thread" in case)])
    assert len(saved(lastin)) == 8


def test_an_op_that_has_jumped_out_of_a_sleep_has_its_stack(lastin, run):
    run("as_found.c", "jump")
    assert "work_after_jump" in json.dumps([one["cause"] for one in saved(lastin)])


def test_so_has_one_that_was_thrown_out(lastin, run):
    run("thrown_out.cpp", flags=["-DOMPI_SKIP_MPICXX", "-lstdc++"])
    assert "work_after_throw" in json.dumps([one["cause"] for one in saved(lastin)])


def test_a_handler_has_as_much_stack_as_its_thread(lastin, site):  # noqa: F811
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE")
    record(lastin, OPENMPI, 1, "prlimit", f"--stack={32 << 20}", *site.prefix, program,
           "deep_handler")
    assert len(saved(lastin)) == 8


def test_a_rank_without_the_signal_has_perf_events_however_little_it_may_lock(
        lastin, site):  # noqa: F811
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE")
    record(lastin, OPENMPI, 1, "prlimit", f"--memlock={64 << 10}", *site.prefix, program,
           "locked_and_deaf")
    causes = json.dumps([one["cause"] for one in saved(lastin)])
    assert ("work_after_jump" in causes) == (site.access != "none")
