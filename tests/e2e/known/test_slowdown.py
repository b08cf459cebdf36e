"""The promised slowdown, in one short run. `make bench` measures it properly."""

import os

from conftest import LASTIN
from known_issues import known_issue, promised

from bench.mpi import applications, overhead


@known_issue("slowdown-over-two-percent", always=False)
def test_a_solver_on_a_full_node_is_slowed_by_under_two_percent(tmp_path):
    bench = overhead.Bench(tmp_path, sorted(os.sched_getaffinity(0))[-2:],
                           {"lastin": f"{LASTIN} mpi --store out -- {overhead.PLAIN}"})
    ratio, _ = bench.run("lastin", applications.solver(tmp_path, 10, 20_000, switched=True))
    assert bench.generations()[0] > 0
    with promised():
        assert ratio < 1.02
