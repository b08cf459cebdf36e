"""An agent that has a core keeps up with programs that fill its rings in about 0.1 s."""

import contextlib
import select

import psutil
import pytest

from bench.mpi.jobs import OPENMPI
from edge_jobs import agent_of, edges, rank_process, wait_for_saved  # noqa: F401
from mpi_programs import (  # noqa: F401
    SANITIZER, build, counts, mpirun, record, sanitizer_options)
from unstalled import unstalled

HALF_A_RING_S = 0.05


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_four_times_a_solvers_rate_drops_none(lastin, edges, transport, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", transport)
    count = 50_000 if SANITIZER else 500_000
    program = edges(), "burst", count, 20 if SANITIZER else 5
    unstalled(lastin, HALF_A_RING_S, lambda: record(lastin, OPENMPI, 2, *program))
    assert counts(lastin) == {"world": count}


def test_a_communicator_made_in_every_step(lastin, edges):
    """One barrier, flat memory, and one delay charged once, though two barriers waited for it."""
    steps = 20_000 if SANITIZER else 100_000
    # ThreadSanitizer slows the agent tenfold and MPI not at all, so the program is slowed to match.
    program = edges(), "communicator_per_step", steps, 150 if SANITIZER == "thread" else 0

    def run_job():
        job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, *program))
        wait_for_saved(lastin, 1)
        agent = agent_of(rank_process(job, 0))
        agent_bytes = []
        with contextlib.suppress(psutil.Error):
            while not select.select([job.stdout], [], [], 0.05)[0]:
                memory = agent.memory_info()
                agent_bytes.append(memory.rss - memory.shared)
        peaks_kb = [int(word) for word in job.stdout.readline().split()]
        assert job.wait(timeout=60 if SANITIZER else 5) == 0
        return agent_bytes, peaks_kb

    agent_bytes, peaks_kb = unstalled(lastin, HALF_A_RING_S, run_job)
    assert SANITIZER or max(agent_bytes) < 30e6, agent_bytes
    assert counts(lastin) == {"world": steps, "world.dup0": steps}
    assert SANITIZER or peaks_kb[1] - peaks_kb[0] < 1_000, peaks_kb
    slept_ns = int((lastin.folder / "times.1").read_text())
    delay = lastin.json("why", "world.dup0", steps - 10)[0]["cause"]
    assert delay["node"] == 1 and -10e6 < delay["excess_ns"] - slept_ns < 100e6
    lost_ns = [row["lost_ns"] for row in lastin.json("top", "--by", "op")
               if row["op"] == delay["op"]]
    assert lost_ns and lost_ns[0] < 1.9 * delay["excess_ns"]
