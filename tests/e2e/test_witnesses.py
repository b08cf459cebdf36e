"""A witness puts on the hypervisor only the time that nothing else explains."""

import subprocess

import pytest

from bench.mpi import jobs
from bench.mpi.losses import Losses

LOSS_NS = 40_000_000


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("programs") / "loses_time"
    subprocess.run(["gcc", "-O2", "-D_GNU_SOURCE", jobs.PROGRAMS / "loses_time.c", "-o", path],
                   check=True)
    return path


@pytest.mark.parametrize("how, stolen", [
    ("asleep", False), ("stopped_in_a_nap", False), ("queued", False), ("unseen", True)])
def test_whose_a_loss_is(program, tmp_path, how, stolen):
    """Of five losses, since a true stall may come on top of some."""
    subprocess.run([program, how, tmp_path / "truth"], check=True, timeout=60)
    rounds = [Losses(tmp_path / "truth", number) for number in range(5)]
    assert all(one.most_ns(0, 2**63) >= LOSS_NS for one in rounds)
    assert (min(one.stolen_ns(0, 2**63) for one in rounds) > LOSS_NS / 2) == stolen
