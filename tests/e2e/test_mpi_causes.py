"""Delays injected into MPI programs are found, however they reach the last rank."""

import itertools
import os
import re

import pytest

from bench.mpi import jobs, truth
from live_run import start_collectors, two_machines
from mpi_programs import (  # noqa: F401
    RANKS, SANITIZER, build, counts, each_library, mpirun, record, sanitizer_options, saved)

STEPS = 120
TRIES = 8
# MPICH's handles, statuses and constants differ, but what follows the wrappers is the same.
CASES = [(jobs.OPENMPI, scenario) for scenario in truth.SCENARIOS] + [
    (jobs.MPICH, scenario) for scenario in (
        "any_source", "nonblocking", "persistent", "rooted", "cancelled", "inactive", "inter_root",
        "full_queue")]


def calm_only(cases):
    assert cases, "the machine stalled every step, so nothing could be judged; free some cores"
    return cases


def check_delays(lastin, library, *command):
    """Steps that the machine stalled too, by the program's own clock, may have another cause.
    If that leaves under a quarter to judge, the job is run again, before any record is read."""
    prefix = lastin.folder / "truth"
    for _ in range(TRIES):
        record(lastin, library, RANKS, *command, STEPS, prefix)
        steps = truth.delayed_steps(prefix, RANKS)
        if 4 * sum(step.calm for step in steps) >= len(steps):
            break
    return check_records(saved(lastin), steps)


def check_records(records, steps):
    assert len(records) == STEPS
    assert all(one["waited_on"] is None for one in records)
    calm = calm_only([step for step in steps if step.calm])
    for step in calm:
        assert step.last_is_right(records[step.generation]), (step, records[step.generation])
        assert step.cause_is_right(records[step.generation]), (step, records[step.generation])
    return [records[step.generation] for step in calm]


@pytest.mark.parametrize("library, scenario", CASES[::4] if SANITIZER else CASES,
                         ids=lambda value: getattr(value, "name", value))
def test_c(lastin, build, library, scenario):  # noqa: F811
    cause = check_delays(lastin, library, build(library, "delays.c"), scenario)[0]["cause"]
    # An op's source is where the stacks at its two ends part, which may be in the scenario itself.
    assert re.search(r"/(delays\.c|corners\.h):\d+$", cause["source"]), cause
    assert scenario != "regions" or cause["op"] == "physics région"


@each_library
@pytest.mark.parametrize("binding", jobs.BINDINGS)
def test_fortran(lastin, build, library, binding):  # noqa: F811
    records = check_delays(lastin, library, build(library, "delays.F90", f"-DBINDING_{binding}"))
    cause = records[0]["cause"]
    assert "global_sum" in cause["op"] and "delays.F90:" in cause["source"]
    assert any(link["op"] == "mixing" for one in records for link in one["chain"])
    pairs = {"pair": STEPS} if RANKS == 2 else {"pair.rank0": STEPS, "pair.rank2": STEPS}
    assert counts(lastin) == {"world": STEPS, **pairs}
    crossed = {link["crossed"]["barrier"] for one in records for link in one["chain"]
               if "crossed" in link}
    assert crossed & pairs.keys()


def test_mpi4py(lastin):
    check_delays(lastin, jobs.OPENMPI, "/usr/bin/python3", jobs.PROGRAMS / "delays.py")


def test_with_no_core_to_spare(lastin, build):  # noqa: F811
    prefix = lastin.folder / "truth"
    first, second = sorted(os.sched_getaffinity(0))[:2]
    lastin.run("mpi", "--", "taskset", "-c", f"{first},{second}", *mpirun(
        jobs.OPENMPI, 2, build(jobs.OPENMPI, "delays.c"), "blocking", 400, prefix))
    records = saved(lastin)
    assert len(records) == 400
    check_records(records[:STEPS], truth.delayed_steps(prefix, 2)[:20])


def test_two_hosts_whose_clocks_are_an_hour_apart(lastin, build):  # noqa: F811
    near, far = two_machines(lastin)
    store = start_collectors(near, near.address)
    # In place of ssh. Like it, this passes on no variables.
    shell = lastin.folder / "remote-shell"
    shell.write_text(f"""#!/bin/sh
shift
exec env -i PATH="$PATH" HOME="$PWD" ASAN_OPTIONS="$ASAN_OPTIONS" TSAN_OPTIONS="$TSAN_OPTIONS" \\
    nsenter --target {far.holder.pid} --net unshare --uts --time --monotonic 3600 --fork \\
    sh -c "hostname localhost; $*"
""")
    shell.chmod(0o700)
    prefix = lastin.folder / "truth"
    half = RANKS // 2
    program = [build(jobs.OPENMPI, "delays.c"), "subcommunicator", STEPS, prefix]
    near.run("mpi", *store, "--", *jobs.OPENMPI.launcher(), "--mca", "plm_rsh_agent", shell,
             "-x", "HOME", "--host", near.address, "-n", half, *program, ":",
             "--host", far.address, "-n", half, *program)
    for rank in range(half, RANKS):
        file = lastin.folder / f"truth.{rank}"
        rows = (line.split(" ", 1) for line in file.read_text().splitlines())
        file.write_text("".join(f"{int(ns) - 3600 * 10**9} {rest}\n" for ns, rest in rows))
    records = near.json("list", "world", "--chains", *store)
    assert {one["state"] for one in records} == {"saved"}
    causes = [one["cause"] for one in check_records(records, truth.delayed_steps(prefix, RANKS))]
    assert all((cause["host"] == "localhost") == (cause["node"] >= half) for cause in causes)


@each_library
def test_time_inside_a_call_is_that_call(lastin, build, library):  # noqa: F811
    prefix = lastin.folder / "truth"
    record(lastin, library, 2, build(library, "delays.c"), "inside_call", 200, prefix)
    records = saved(lastin)
    steps = truth.delayed_steps(prefix, 2)
    # A library may leave the sum to one of the two ranks.
    for step in calm_only([one for one in steps if one.calm and one.duration_ns > truth.DELAY_NS]):
        cause = records[step.generation]["cause"]
        assert cause["node"] == step.slow and cause["op"].startswith("MPI_Allreduce in "), cause


@each_library
def test_a_stopped_rank_is_named(lastin, build, library):  # noqa: F811
    """Time inside a collective belongs to the next generation."""
    record(lastin, library, RANKS, build(library, "edges.c"), "stopped")
    records = saved(lastin)
    pairs = [records[generation:generation + 2] for generation in (60, 120, 180, 240)]
    # A pair that took much longer than the stop has met something worse.
    for pair in calm_only([pair for pair in pairs if sum(g["duration_ns"] for g in pair) < 90e6]):
        causes = [one["cause"] for one in pair if one["cause"]]
        assert any(cause["node"] == 1 and cause["excess_ns"] > 25e6 for cause in causes), causes


def test_a_rank_stopped_before_its_first_call_is_named(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "edges.c"), "stopped_at_once")
    cause = saved(lastin)[0]["cause"]
    assert cause and (cause["kind"], cause["node"]) == ("op", 1), cause
    assert cause["excess_ns"] > 45e6, cause


def test_a_wildcard_whose_status_is_unset_leads_no_chain_astray(lastin, build):  # noqa: F811
    """From the delay on, the path goes once down the line of ranks."""
    for one in check_delays(lastin, jobs.MPICH, build(jobs.MPICH, "delays.c"), "unknown_source"):
        cause = one["cause"]
        nodes = (link["node"] for link in reversed(one["chain"][:cause["link"] + 1]))
        line = [(cause["node"] + hop) % RANKS for hop in range(RANKS)]
        assert [node for node, _ in itertools.groupby(nodes)] == line, one


def test_a_cause_older_than_the_rings(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, RANKS, build(jobs.OPENMPI, "edges.c"), "seldom")
    answer = saved(lastin)[1]
    assert answer["fold"]["links"] > 0
    assert answer["cause"]["node"] == 1 and answer["cause"]["excess_ns"] > 90e6, answer["cause"]


def test_a_delay_ahead_of_a_long_chain_of_halos(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, RANKS, build(jobs.OPENMPI, "edges.c"), "long_halos")
    for step, answer in list(enumerate(saved(lastin)))[4:]:
        assert any(cause["kind"] == "op" and cause["node"] == step % RANKS
                   and cause["excess_ns"] > 15e6 for cause in answer["causes"]), answer["causes"]


def test_stretches_of_a_region_are_told_apart_through_a_models_timers(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 1, build(jobs.OPENMPI, "timers.c"))
    for answer in saved(lastin)[-20:]:
        assert any(link["op"] == "dynamics" and link["typical_ns"] > 2.9e6
                   for link in answer["chain"]), answer["chain"]


def test_without_debug_information(lastin, build):  # noqa: F811
    """The compiler copies the call, so the delayed op has no history of its own."""
    record(lastin, jobs.OPENMPI, RANKS, build(jobs.OPENMPI, "edges.c", "-g0"), "copied_call")
    cause = saved(lastin)[50]["cause"]
    assert cause["node"] == 1 and cause["excess_ns"] > 50e6, cause


@each_library
def test_results_keep_their_bits(lastin, build, library):  # noqa: F811
    command = mpirun(library, RANKS, build(library, "delays.c"), "subcommunicator", 30)
    alone, _ = lastin.spawn(*command).communicate(timeout=120)
    assert alone.startswith("0x") and lastin.run("mpi", "--", *command).stdout == alone
