"""An agent that has a core keeps up with programs that fill its rings in about 0.1 s."""

import pytest

from bench.mpi.jobs import OPENMPI
from edge_jobs import edges  # noqa: F401
from mpi_programs import SANITIZER, build, counts, record, sanitizer_options  # noqa: F401


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_four_times_a_solvers_rate_drops_none(lastin, edges, transport, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", transport)
    count = 50_000 if SANITIZER else 500_000
    record(lastin, OPENMPI, 2, edges(), "burst", count, 20 if SANITIZER else 5)
    assert counts(lastin) == {"world": count}
