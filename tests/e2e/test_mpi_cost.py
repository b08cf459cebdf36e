"""What recording costs, in instructions, which a busy machine does not change.

At 50,000 generations a second, 1% of the time is about 500 instructions a generation. Each limit is
up to a fifth above what GCC 12 gives. docs/benchmarks.md has the times.
"""

import re
import subprocess

from bench.mpi import jobs
from bench.product import BUILD, ROOT
from mpi_programs import counts, record


def callgrind(output, *flags):
    return ["valgrind", "--quiet", "--tool=callgrind", f"--callgrind-out-file={output}",
            "--compress-strings=no", *flags]


def all_instructions(output):
    [total] = re.findall(r"^totals: (\d+)", output.read_text(), re.MULTILINE)
    return int(total)


def own_instructions(output, function):
    """Of the functions that match, without those that they call."""
    bodies = re.findall(rf"^fn=.*{function}.*\n((?:.+\n)*)", output.read_text(), re.MULTILINE)
    own = re.sub(r"^calls=.*\n.*\n", "", "".join(bodies), flags=re.MULTILINE)
    return sum(map(int, re.findall(r"^[-+*\d]+ (\d+)$", own, re.MULTILINE)))


def test_the_wrappers_of_a_solver(lastin, tmp_path):
    solver = jobs.OPENMPI.build(ROOT / "bench" / "mpi" / "cg.c", tmp_path)
    iterations = 2_000
    record(lastin, jobs.OPENMPI, 1, *callgrind(tmp_path / "counts"), solver, 1, 8, iterations)
    assert counts(lastin)["world"] > 2 * iterations
    calls = 7 * iterations
    assert 50 < own_instructions(tmp_path / "counts", "wrapper<") / calls < 262


def test_the_wrappers_of_messages_posted_in_loops(lastin, tmp_path):
    model = jobs.OPENMPI.build(ROOT / "bench" / "mpi" / "halos.c", tmp_path)
    sums = 2_000
    record(lastin, jobs.OPENMPI, 1, *callgrind(tmp_path / "counts"), model, sums, 1, 10)
    assert counts(lastin)["world"] > sums
    assert 0 < own_instructions(tmp_path / "counts", "Thread::find_op") < sums


def test_the_edges_of_regions(lastin, tmp_path):
    program = jobs.OPENMPI.build(jobs.PROGRAMS / "timers.c", tmp_path)
    record(lastin, jobs.OPENMPI, 1, *callgrind(tmp_path / "counts"), program)
    edges = 12 * counts(lastin)["world"]
    assert 50 < own_instructions(tmp_path / "counts", "(?:region_|CallSites::)") / edges < 300


def test_walks_over_exchanges(tmp_path):
    walks = "--toggle-collect=lastin::agent::Walker::run()"
    subprocess.run([*callgrind(tmp_path / "counts", walks), BUILD / "bin" / "agent_test",
                    "--gtest_filter=WalkCost.OfOneHost"], check=True)
    assert 300 < all_instructions(tmp_path / "counts") / (100 * 110) < 6_500


def test_the_agent_of_a_solver(tmp_path):
    parts = ("take_turn(*>)", "settle()")
    turns = [f"--toggle-collect=lastin::agent::Agent::{name}" for name in parts]
    subprocess.run([*callgrind(tmp_path / "counts", *turns), BUILD / "bin" / "agent_test",
                    "--gtest_filter=AgentCost.OfASolverOnANoisyMachine"], check=True)
    for one_of_each in ("SegmentReader::read_run", "Walker::run"):
        assert own_instructions(tmp_path / "counts", one_of_each) > 0
    assert 100 < all_instructions(tmp_path / "counts") / 50_000 < 2_000


def test_finding_one_of_20_000_stacks(tmp_path):
    search = "--toggle-collect=lastin::mpi::KnownStacks::find(*"
    subprocess.run([*callgrind(tmp_path / "counts", search), BUILD / "bin" / "probe_test",
                    "--gtest_filter=Stacks.OfALargeModel*"], check=True)
    assert 50 < all_instructions(tmp_path / "counts") / 40_000 < 400
