"""`status` on a job that hangs in a collective which is no generation."""

import pytest

from bench.mpi.jobs import OPENMPI
from conftest import json_lines, wait_until
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401


@pytest.mark.parametrize("call, transport", [
    ("reduce", "udp"), ("split", "auto"), ("file", "auto"), ("group", "udp"), ("inter", "auto")])
def test_status_names_who_has_not_entered(lastin, build, call, transport):  # noqa: F811
    job = lastin.start("mpi", "--transport", transport, "--fan-in", 2, "--",
                       *mpirun(OPENMPI, 4, build(OPENMPI, "hangs.c"), call))

    def awaited():
        rows = json_lines(lastin.run("status", "--json", status=None).stdout)
        return [row["waiting_for"] for row in rows if row.get("barrier") == "world"]

    wait_until(lambda: awaited() == ["2"] and lastin.json("barriers")[0]["saved"], 60,
               "status naming rank 2")
    (lastin.folder / "go").touch()
    wait_until(lambda: awaited() == [""], 60, "status naming nobody")
    (lastin.folder / "end").touch()
    assert job.wait(timeout=60) == 0
