"""A host whose interface is throttled for a while. slow_link_checks.py measures the rate."""

import statistics

from bench.mpi.jobs import OPENMPI
from browsing import browser, page  # noqa: F401
from mpi_programs import build, sanitizer_options  # noqa: F401
from site_hosts import Hosts
from slow_links import NAMES, run_ring
from viewing import serve


def test_a_throttled_interface_names_its_host(lastin, build, request):
    hosts = Hosts(lastin, NAMES)
    steps_ns = run_ring(hosts, build(OPENMPI, "slow_link.c"), "waitall", 1 << 17, 110, "rate", 2,
                        61, 100)
    lost_ns = sum(steps_ns[60:100]) - 40 * statistics.median(steps_ns[:60])

    links = [row for row in lastin.json("top", "--by", "link") if row["lost_ns"] > lost_ns / 10]
    assert links and all(row["host"] == "n3" and "n3" in row["hosts"] for row in links), links
    assert lost_ns / 2 < sum(row["lost_ns"] for row in links) < 1.5 * lost_ns
    assert "share host n3" in lastin.run("top", "--by", "link").stdout
    assert lastin.json("top", "--by", "host")[0]["host"] == "n3"
    words = lastin.run("why", "step", links[0]["worst"]["generation"]).stdout
    assert "slow link" in words or "slow message" in words

    viewer = request.getfixturevalue("page")  # Any sooner, it would take the ranks' cores.
    viewer.open(serve(lastin)[1], "culprits")
    viewer.click("main a", "Links")
    viewer.shows(".shared-host", "n3")


def test_a_strided_type_is_no_slow_link(lastin, build):
    run_ring(Hosts(lastin, NAMES), build(OPENMPI, "slow_link.c"), "waitall", 1 << 18, 100,
             "unpacks", 2, 41, 100)
    links = lastin.json("top", "--by", "link", "--from", 43)
    # Packing is in each of these 58 steps, unlike a stall of the machine's own network.
    assert sum(row["generations"] for row in links if "n3" in row["hosts"]) < 58 / 4, links
