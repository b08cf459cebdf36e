"""Delays injected into MPI programs are found, however they reach the last rank."""

import pytest

from bench.mpi import jobs, truth
from mpi_programs import (  # noqa: F401
    RANKS, SANITIZER, build, counts, each_library, mpirun, record, sanitizer_options, saved)

STEPS = 120


def check_delays(lastin, library, *command):
    """Steps that the machine stalled too, by the program's own clock, may have another cause."""
    prefix = lastin.folder / "truth"
    record(lastin, library, RANKS, *command, STEPS, prefix)
    records = saved(lastin)
    assert len(records) == STEPS
    assert all(one["waited_on"] is None for one in records)
    steps = truth.delayed_steps(prefix, RANKS)
    calm = [step for step in steps if step.calm]
    for step in calm:
        assert step.last_is_right(records[step.generation]), (step, records[step.generation])
        assert step.cause_is_right(records[step.generation]), (step, records[step.generation])
    if not calm:
        pytest.skip("the machine stalled every step")
    return [records[step.generation] for step in calm]


@each_library
@pytest.mark.parametrize("scenario", truth.SCENARIOS[1::4] if SANITIZER else truth.SCENARIOS)
def test_c(lastin, build, library, scenario):  # noqa: F811
    cause = check_delays(lastin, library, build(library, "delays.c"), scenario)[0]["cause"]
    assert "delays.c:" in cause["source"]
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


@pytest.mark.skipif(bool(SANITIZER), reason="Python is not built with the sanitizer")
def test_mpi4py(lastin):
    check_delays(lastin, jobs.OPENMPI, "/usr/bin/python3", jobs.PROGRAMS / "delays.py")


@each_library
def test_time_inside_a_call_is_that_call(lastin, build, library):  # noqa: F811
    prefix = lastin.folder / "truth"
    record(lastin, library, 2, build(library, "delays.c"), "inside_call", 200, prefix)
    records = saved(lastin)
    for step in truth.delayed_steps(prefix, 2):
        cause = records[step.generation]["cause"]
        if step.calm and step.duration_ns > truth.DELAY_NS:
            assert cause["node"] == step.slow and cause["op"].startswith("MPI_Allreduce in "), cause


@each_library
def test_a_stopped_rank_is_named(lastin, build, library):  # noqa: F811
    """Time inside a collective belongs to the next generation."""
    record(lastin, library, RANKS, build(library, "edges.c"), "stopped")
    records = saved(lastin)
    for generation in (60, 120, 180):
        causes = [one["cause"] for one in records[generation:generation + 2] if one["cause"]]
        assert any(cause["node"] == 1 and cause["excess_ns"] > 25e6 for cause in causes), causes


def test_a_cause_older_than_the_rings(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, RANKS, build(jobs.OPENMPI, "edges.c"), "seldom")
    answer = saved(lastin)[1]
    assert answer["fold"]["links"] > 0
    assert answer["cause"]["node"] == 1 and answer["cause"]["excess_ns"] > 90e6, answer["cause"]


@each_library
def test_results_keep_their_bits(lastin, build, library):  # noqa: F811
    command = mpirun(library, RANKS, build(library, "delays.c"), "subcommunicator", 30)
    alone, _ = lastin.spawn(*command).communicate(timeout=120)
    assert alone.startswith("0x") and lastin.run("mpi", "--", *command).stdout == alone
