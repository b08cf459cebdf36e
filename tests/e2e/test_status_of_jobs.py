"""`status` and `--follow` on a store that is new, or whose jobs have collectors of their own."""

import resource
import subprocess

import psutil
import pytest
from conftest import json_lines, wait_until
from live_run import FOREVER, lockstep, wait_for_saved
from site_hosts import Hosts
from whole_job import kill_for_good


def start_job(lastin, hosts, run):
    """Returns its collectors, by slot."""
    key = lastin.key_file(f"{run}.key")
    workload = lastin.workload(lockstep(2, FOREVER, us=10_000), f"{run}.json")
    port = 7500 + 10 * len(run)
    for index, host in enumerate(hosts):
        host.start("replay", workload, "--run", run, "--key-file", key, "--store", "store",
                   "--hosts", f"n1:{port},n2:{port}", "--host-index", index)
    wait_for_saved(lastin, 20, "--store", "store", "--run", run)
    wait_until(lambda: states(lastin, "--run", run) == ["up"] * 3, 60, "three collectors")
    [row] = [row for row in lastin.json("runs", "--store", "store") if row["run"] == run]
    found = []
    for process in psutil.process_iter(["cmdline"]):
        words = process.info["cmdline"] or []
        if "--in-job" in words and any(row["id"] in word for word in words):
            found.append(process)
    assert len(found) == 3
    return found


def collector_rows(lastin, *flags):
    printed = lastin.run("status", "--json", "--store", "store", *flags, status=None).stdout
    return [row for row in json_lines(printed) if row["kind"].endswith("collector")]


def states(lastin, *flags):
    return sorted(row["state"] for row in collector_rows(lastin, *flags))


def cluster(lastin):
    return Hosts(lastin, ["n1", "n2"])


def test_each_job_shows_its_own_collectors(lastin):
    hosts = cluster(lastin)
    start_job(lastin, hosts, "older")
    kill_for_good(start_job(lastin, hosts, "new")[0])
    wait_until(lambda: states(lastin, "--run", "new") == ["down", "up", "up"], 60, "one down")
    wait_until(lambda: states(lastin, "--run", "older") == ["up"] * 3, 60, "the older job's")
    wait_until(lambda: states(lastin) == ["down"] + ["up"] * 5, 60, "those of both")
    assert sorted(row["state"] for row in collector_rows(lastin)
                  if row["kind"] == "collector") == ["down", "up", "up"]


def test_a_collector_that_cannot_write_is_failing_until_it_can(lastin):
    collector = start_job(lastin, cluster(lastin), "night")[0]
    # Room for its status, but not for its records.
    wait_until(lambda: min(row["disk_bytes"] for row in collector_rows(lastin)) > 4096, 60, "4 KB")
    resource.prlimit(collector.pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
    wait_until(lambda: any(row["state"] == "failing" and "too large" in row["remark"]
                           for row in collector_rows(lastin)), 60, "a failing collector")
    resource.prlimit(collector.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    wait_until(lambda: states(lastin) == ["up"] * 3, 60, "its recovery")


def test_a_follower_waits_for_a_new_store(lastin):
    lastin.run("replay", lastin.workload(lockstep(2, 50)), "--simulate", "--store", "made")
    follower = lastin.start("list", "step", "--follow", "--json")
    with pytest.raises(subprocess.TimeoutExpired):
        follower.wait(0.5)
    (lastin.folder / "made").rename(lastin.folder / "lastin-data")
    out, err = follower.communicate(timeout=60)
    assert (follower.returncode, len(json_lines(out))) == (0, 50), err
