"""The file that a late op waited for, and a job's time outside its steps."""

import os
import time

import pytest

from bench.mpi import jobs
from browsing import browser, page  # noqa: F401
from mpi_programs import build, record, sanitizer_options  # noqa: F401
from viewing import serve

WAIT_NS = 400_000_000


def check_files(lastin, grid, odd):
    files = {(one["generation"], cause["node"], cause["file"])
             for one in lastin.json("list", "world") for cause in one["causes"] if "file" in cause}
    assert files == {(39, 1, grid), (49, 1, odd), (69, 1, grid)}
    rows = lastin.json("top", "--by", "file")
    assert {(row["file"], row["nodes"], row["steps"]) for row in rows} == {
        (grid, "1", 2), (odd, "1", 1)}
    assert rows[0]["lost_ns"] >= rows[1]["lost_ns"] > WAIT_NS / 2
    for text in (lastin.run("top", "--by", "file").stdout, lastin.run("why", "world", 49).stdout):
        assert "\\u001b[2J" in text and "\x1b" not in text


def check_job(lastin, wall_ns):
    before, set_up, steps, after = rows = lastin.json("profile", "--job")
    assert sum(row["duration_ns"] for row in rows) == before["elapsed_ns"] < wall_ns
    assert before["complete"] and sum(row["share"] for row in rows) == pytest.approx(1)
    assert before["node"] == 1 and before["duration_ns"] >= before["op_ns"] >= 2e9
    # On a busy machine MPI_Init can take longer than the grid.
    assert set_up["op"] == "MPI_Init" or (set_up["node"] == 0 and "read_grid" in set_up["op"])
    assert steps["node"] == 1 and steps["duration_ns"] > 4 * WAIT_NS
    assert after["node"] == 1 and "MPI_Finalize" in after["op"]
    for row in (set_up, after):
        assert row["duration_ns"] >= row["op_ns"] > 1.9 * WAIT_NS


def test_files_and_phases_are_named_everywhere(lastin, build, page, tmp_path):  # noqa: F811
    library = next(one for one in jobs.LIBRARIES if one.name == "openmpi")
    grid, odd = (str(tmp_path.resolve() / name) for name in ("grid.nc", "a\n\x1b[2J<b>"))
    program = build(library, "slow_files.c")
    began_ns = time.monotonic_ns()
    record(lastin, library, 2, program, grid, odd + os.fsdecode(b"\xff"))
    check_job(lastin, time.monotonic_ns() - began_ns)
    check_files(lastin, grid, odd + "\ufffd")

    lastin.run("report", "--output", tmp_path / "report.html")
    place = {"run": lastin.json("runs")[0]["run"], "barrier": "step"}
    for url in (serve(lastin)[1].split("#")[0], (tmp_path / "report.html").as_uri()):
        page.open(url, "culprits", by="file", **place)
        page.click("table.blame tbody tr", "grid.nc")
        page.shows("table.causes", f"Blocked on {grid}")
        page.open(url, "time", **place)
        page.shows("table.job tr", "After the last step", "MPI_Finalize")
