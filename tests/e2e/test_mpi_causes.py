"""Delays injected into MPI programs are found, however they reach the last rank."""

import itertools
import os
import re

import pytest

from bench.mpi import jobs, truth
from live_run import start_collectors, two_machines
from mpi_programs import (  # noqa: F401
    RANKS, SANITIZER, build, counts, each_library, mpirun, record, sanitizer_options, saved)
from rates import RATE_99, Trial, Verdict, check_rate

# The first job has enough delays to pass with a few void, and each further one makes up for a miss.
FIRST_DELAYS, MORE_DELAYS = (27, 27) if SANITIZER else (520, 140)
# MPICH's handles, statuses and constants differ, but what follows the wrappers is the same.
CASES = [(jobs.OPENMPI, scenario) for scenario in truth.SCENARIOS] + [
    (jobs.MPICH, scenario) for scenario in (
        "any_source", "nonblocking", "persistent", "rooted", "cancelled", "inactive", "inter_root",
        "full_queue")]


def judge(step, answer, op, fits):
    """`fits` says whether the rest of a record that names the delay is as it should be."""
    verdict, field = Verdict.RIGHT, None
    if step.last_is_wrong(answer):
        verdict, field = Verdict.WRONG, "last"
    elif step.cause_is_wrong(answer):
        verdict, field = Verdict.WRONG, "cause"
    elif step.culprit is None:
        verdict = Verdict.STOLEN if step.stolen else Verdict.VOID
    elif not step.last_is_right(answer):
        verdict, field = Verdict.MISS, "last"
    elif not step.cause_is_right(answer, op):
        verdict, field = Verdict.MISS, "cause"
    elif step.delay_is_the_answer and not fits(answer):
        verdict, field = Verdict.MISS, fits.__name__
    return Trial(verdict, (field, step, answer))


def check_delays(lastin, run, ahead_ns=(0,) * RANKS, op="physics", fits=bool, least_steps=0):
    """`run(steps, prefix)` runs a job, and gives its records."""
    sizes = itertools.chain([FIRST_DELAYS], itertools.repeat(MORE_DELAYS))
    prefixes = (lastin.folder / f"truth{job}" for job in itertools.count())

    def run_job():
        steps, prefix = max(truth.steps_for(next(sizes)), least_steps), next(prefixes)
        records = run(steps, prefix)
        assert len(records) == steps
        assert all(one["waited_on"] is None for one in records)
        return [judge(step, records[step.generation], op, fits)
                for step in truth.delayed_steps(prefix, ahead_ns)]

    check_rate(RATE_99, run_job)


def job_of(lastin, library, ranks, *command):
    def run(steps, prefix):
        record(lastin, library, ranks, *command, steps, prefix)
        return saved(lastin)

    return run


@pytest.mark.parametrize("library, scenario", CASES[::4] if SANITIZER else CASES,
                         ids=lambda value: getattr(value, "name", value))
def test_c(lastin, build, library, scenario):  # noqa: F811
    def source_and_name(answer):
        """An op's source is where the stacks at its two ends part, perhaps in the scenario."""
        cause = answer["cause"]
        return (re.search(r"/(delays\.c|corners\.h):\d+$", cause["source"] or "")
                and (scenario != "regions" or cause["op"] == "physics région"))

    check_delays(lastin, job_of(lastin, library, RANKS, build(library, "delays.c"), scenario),
                 fits=source_and_name)


@each_library
@pytest.mark.parametrize("binding", jobs.BINDINGS)
def test_fortran(lastin, build, library, binding):  # noqa: F811
    job = job_of(lastin, library, RANKS, build(library, "delays.F90", f"-DBINDING_{binding}"))
    pairs = {"pair"} if RANKS == 2 else {"pair.rank0", "pair.rank2"}

    def run(steps, prefix):
        records = job(steps, prefix)
        links = [link for one in records for link in one["chain"]]
        assert any(link["op"] == "mixing" for link in links)
        assert counts(lastin) == dict.fromkeys({"world", *pairs}, steps)
        assert pairs & {link["crossed"]["barrier"] for link in links if "crossed" in link}
        return records

    def source_and_name(answer):
        cause = answer["cause"]
        return "global_sum" in cause["op"] and "delays.F90:" in (cause["source"] or "")

    check_delays(lastin, run, fits=source_and_name)


def test_mpi4py(lastin):
    check_delays(lastin, job_of(lastin, jobs.OPENMPI, RANKS, "/usr/bin/python3",
                                jobs.PROGRAMS / "delays.py"))


def test_with_no_core_to_spare(lastin, build):  # noqa: F811
    first, second = sorted(os.sched_getaffinity(0))[:2]

    def run(steps, prefix):
        lastin.run("mpi", "--", "taskset", "-c", f"{first},{second}", *mpirun(
            jobs.OPENMPI, 2, build(jobs.OPENMPI, "delays.c"), "blocking", steps, prefix))
        return saved(lastin)

    check_delays(lastin, run, ahead_ns=(0, 0), least_steps=400)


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
    half = RANKS // 2

    def run(steps, prefix):
        program = [build(jobs.OPENMPI, "delays.c"), "subcommunicator", steps, prefix]
        near.run("mpi", *store, "--", *jobs.OPENMPI.launcher(), "--mca", "plm_rsh_agent", shell,
                 "-x", "HOME", "--host", near.address, "-n", half, *program, ":",
                 "--host", far.address, "-n", half, *program)
        records = near.json("list", "world", "--chains", *store)
        assert {one["state"] for one in records} == {"saved"}
        for cause in filter(None, (one["cause"] for one in records)):
            assert (cause["host"] == "localhost") == (cause["node"] >= half), cause
        return records

    check_delays(lastin, run, ahead_ns=[0] * half + [3600 * 10**9] * half)


@each_library
def test_time_inside_a_call_is_that_call(lastin, build, library):  # noqa: F811
    """A library may leave the sum to one of the two ranks, and the other then has no delay."""
    def name(answer):
        return answer["cause"]["op"].startswith("MPI_Allreduce in ")

    job = job_of(lastin, library, 2, build(library, "delays.c"), "inside_call")
    check_delays(lastin, job, ahead_ns=(0, 0), op="MPI_Allreduce", fits=name, least_steps=200)


@each_library
@pytest.mark.fault
def test_a_stopped_rank_is_named(lastin, build, library):  # noqa: F811
    """Time inside a collective belongs to the next generation."""
    record(lastin, library, RANKS, build(library, "edges.c"), "stopped")
    records = saved(lastin)
    for generation in 60, 120, 180, 240:
        causes = [one["cause"] for one in records[generation:generation + 2] if one["cause"]]
        assert any(cause["node"] == 1 and cause["excess_ns"] > 25e6 for cause in causes), (
            generation, causes)


@pytest.mark.fault
def test_a_rank_stopped_before_its_first_call_is_named(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "edges.c"), "stopped_at_once")
    cause = saved(lastin)[0]["cause"]
    assert cause and (cause["kind"], cause["node"]) == ("op", 1), cause
    assert cause["excess_ns"] > 45e6, cause


def test_a_wildcard_whose_status_is_unset_leads_no_chain_astray(lastin, build):  # noqa: F811
    """From the delay on, the path goes once down the line of ranks."""
    def chain(answer):
        cause = answer["cause"]
        nodes = (link["node"] for link in reversed(answer["chain"][:cause["link"] + 1]))
        line = [(cause["node"] + hop) % RANKS for hop in range(RANKS)]
        return [node for node, _ in itertools.groupby(nodes)] == line

    program = build(jobs.MPICH, "delays.c")
    check_delays(lastin, job_of(lastin, jobs.MPICH, RANKS, program, "unknown_source"), fits=chain)


def test_a_cause_older_than_the_rings(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, RANKS, build(jobs.OPENMPI, "edges.c"), "seldom")
    answer = saved(lastin)[1]
    assert answer["fold"]["links"] > 0
    is_delay = [(cause["kind"], cause["node"]) == ("op", 1) and cause["excess_ns"] > 90e6
                for cause in answer["causes"]]
    assert any(is_delay), answer["causes"]
    for larger in answer["causes"][:is_delay.index(True)]:
        lost_ns = int((lastin.folder / f"times.{larger['node']}").read_text())
        assert 2 * lost_ns > larger["excess_ns"], (lost_ns, larger)


def share_felt(lastin, step, late, delay_ns):
    """The share of its delay by which a rank was behind all others, which may have been stalled."""
    ready_ns = {int(file.suffix[1:]): int(file.read_text().split()[step])
                for file in lastin.folder.glob("times.*")}
    return min(1, (ready_ns.pop(late) - max(ready_ns.values())) / delay_ns)


def test_a_delay_ahead_of_a_long_chain_of_halos(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, RANKS, build(jobs.OPENMPI, "edges.c"), "long_halos")
    for step, answer in list(enumerate(saved(lastin)))[4:]:
        least_ns = 15e6 * share_felt(lastin, step, step % RANKS, 29.8e6)
        assert any(cause["kind"] == "op" and cause["node"] == step % RANKS
                   and cause["excess_ns"] > least_ns for cause in answer["causes"]), (
            step, least_ns, answer["causes"])


def test_stretches_of_a_region_are_told_apart_through_a_models_timers(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 1, build(jobs.OPENMPI, "timers.c"))
    walked = [one for one in saved(lastin)[-30:] if not one["fold"]]
    assert walked
    for answer in walked:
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
