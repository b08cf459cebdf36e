"""The promised slowdown, in instructions, which no noise moves. `make bench` measures the time."""

import re

from conftest import ROOT
from known_issues import known_issue, promised
from mpi_programs import counts, record
from test_mpi_cost import callgrind, own_instructions

from bench.mpi.jobs import OPENMPI


@known_issue("slowdown-over-two-percent")
def test_a_solver_on_small_tiles_is_slowed_by_under_two_percent(lastin, tmp_path):
    """The wrappers alone, without what the agent and the collectors take on a full node."""
    solver, output = OPENMPI.build(ROOT / "bench" / "mpi" / "cg.c", tmp_path), tmp_path / "counts"
    record(lastin, OPENMPI, 1, *callgrind(output), solver, 10, 128, 5_000)
    assert counts(lastin)["world"] > 10_000
    [total] = re.findall(r"^totals: (\d+)", output.read_text(), re.MULTILINE)
    share = own_instructions(output, "wrapper<") / int(total)
    with promised():
        assert share < 0.02
