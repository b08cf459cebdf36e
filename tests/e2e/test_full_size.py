"""Tests that take the whole machine. ctest runs nothing beside this file."""

from conftest import CORES
from live_run import SAMPLE_NODE, SANITIZED, check_totals, saved


def test_run_starts_many_nodes_and_records_them(lastin):
    nodes = 1000 if CORES >= 32 and not SANITIZED else 40
    check_totals(lastin.run("run", "-n", nodes, "--", SAMPLE_NODE, 10).stdout, nodes, 10)
    assert saved(lastin) == 10
