"""Programs that make and free communicators as fast as they can."""

import contextlib
import select
import time

import psutil

from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from edge_jobs import agent_of, edges, rank_process, wait_for_saved  # noqa: F401
from mpi_programs import SANITIZER, build, counts, mpirun, sanitizer_options  # noqa: F401


def test_a_communicator_made_in_every_step(lastin, edges):
    """One barrier, flat memory, and one delay charged once, though two barriers waited for it."""
    steps = 20_000 if SANITIZER else 100_000
    # ThreadSanitizer slows the agent tenfold and MPI not at all, so the program is slowed to match.
    work_us = 150 if SANITIZER == "thread" else 0
    job = lastin.start(
        "mpi", "--", *mpirun(OPENMPI, 2, edges(), "communicator_per_step", steps, work_us))
    wait_for_saved(lastin, 1)
    agent = agent_of(rank_process(job, 0))
    agent_bytes = []
    with contextlib.suppress(psutil.Error):
        while not select.select([job.stdout], [], [], 0.05)[0]:
            memory = agent.memory_info()
            agent_bytes.append(memory.rss - memory.shared)
    peaks_kb = [int(word) for word in job.stdout.readline().split()]
    assert job.wait(timeout=60 if SANITIZER else 5) == 0
    assert SANITIZER or max(agent_bytes) < 30e6, agent_bytes
    assert counts(lastin) == {"world": steps, "world.dup0": steps}
    assert SANITIZER or peaks_kb[1] - peaks_kb[0] < 1_000, peaks_kb
    delay = lastin.json("why", "world.dup0", steps - 10)[0]["cause"]
    assert delay["node"] == 1 and 490e6 < delay["excess_ns"] < 600e6
    lost_ns = [row["lost_ns"] for row in lastin.json("top", "--by", "op")
               if row["op"] == delay["op"]]
    assert lost_ns and lost_ns[0] < 1.9 * delay["excess_ns"]


def test_a_late_agent_loses_nothing(lastin, edges):
    """It is stopped until the program has made three times as many as a ring has room for."""
    steps = 30_000
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "communicators_on_cue", steps))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 0))
    began = time.monotonic()
    agent.suspend()
    try:
        (lastin.folder / "go").touch()
        job.stdout.readline()
    finally:
        agent.resume()
    stopped_s = time.monotonic() - began
    wait_until(lambda: sum(row["saved"] + row["dropped"] for row in lastin.json("barriers")
                           if row["barrier"] == "world.dup0") == steps, 120, "all generations")
    (lastin.folder / "go").unlink()
    assert job.wait(timeout=60) == 0
    for row in lastin.json("barriers"):
        assert row["state"] == "ended" and row["pending"] == 0, row
        # After two seconds, slow generations whose paths are gone may be dropped.
        assert row["dropped"] <= (0 if stopped_s < 2 else steps // 10), row
