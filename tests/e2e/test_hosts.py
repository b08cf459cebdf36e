"""A launcher on each host: how they agree at the start, and what one's trouble does to the rest."""

import contextlib
import os
import select
import signal
import socket
import threading
import time

import psutil
import pytest
from conftest import free_ports, wait_until
from live_run import FOREVER, SAMPLE_NODE, lockstep, saved, start_collectors, wait_for_saved


def addresses(count):
    return [f"127.0.0.1:{port}" for port in free_ports(count)]


def start_host(lastin, hosts, index, *args, command="run"):
    key = lastin.folder / "key"
    flags = ["--key-file", key if key.exists() else lastin.key_file()] * ("--key-file" not in args)
    return lastin.start(command, *flags, "--hosts", ",".join(hosts), "--host-index", index, *args)


def start_hosts(lastin, count, *args):
    hosts = addresses(count)
    return [start_host(lastin, hosts, index, "-n", count, *args) for index in range(count)]


def test_a_failure_on_one_host_ends_the_nodes_of_all(lastin):
    """Host 9 is below host 1, so the news must pass through two launchers."""
    hosts = start_hosts(lastin, 10, "--profile", "off", "--grace", 0.2, "--", "sh", "-c",
                        "[ $LASTIN_NODE = 9 ] && exit 5; exec sleep 600")
    for host in hosts:
        assert host.communicate(timeout=60)[1] == "lastin: node 9 exited with status 5\n"
        assert host.returncode == 5


@pytest.mark.parametrize("fault", ["exit", "linger"])
def test_every_host_gives_the_failed_nodes_status_and_not_a_survivors(lastin, fault):
    hosts = start_hosts(lastin, 3, "--profile", "off", "--", SAMPLE_NODE, FOREVER, fault, 2, 5)
    assert [host.wait(timeout=60) for host in hosts] == [5] * 3


def test_a_hosts_only_node_that_exits_with_0_is_not_taken_for_its_launchers_death(lastin):
    hosts = start_hosts(lastin, 2, "--profile", "off", "--", SAMPLE_NODE, FOREVER, "quit", 1, 5)
    assert "lastin: node 1 exited with status 0" in hosts[0].communicate(timeout=60)[1]
    assert hosts[0].returncode == 7


def test_a_killed_launcher_ends_the_nodes_of_other_hosts(lastin):
    hosts = start_hosts(lastin, 2, "--grace", 0.2, "--", "sh", "-c", '"$@"; sleep 600', "sh",
                        SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 1)
    hosts[1].kill()
    assert "lastin: node 1 is gone" in hosts[0].communicate(timeout=60)[1]
    assert hosts[0].returncode == 1


@contextlib.contextmanager
def proxy_to(address):
    """It gives its own address, and its connections end with it."""
    host, port = address.split(":")
    over, peers = threading.Event(), {}

    def serve():
        while not over.is_set():
            for ready in select.select([listener, *peers], [], [], 0.05)[0]:
                try:
                    if ready is listener:
                        near = listener.accept()[0]
                        far = socket.create_connection((host, int(port)))
                        peers.update({near: far, far: near})
                    elif data := ready.recv(65536):
                        peers[ready].sendall(data)
                    else:
                        peers.pop(ready).shutdown(socket.SHUT_WR)
                except OSError:  # The other launcher is not listening yet.
                    near.close()

    with socket.create_server((host, 0)) as listener:
        thread = threading.Thread(target=serve)
        thread.start()
        try:
            yield f"{host}:{listener.getsockname()[1]}"
        finally:
            over.set()
            thread.join()
            for end in peers:
                end.close()


@pytest.mark.parametrize("command", ["run", "replay"])
def test_a_lost_link_between_launchers_fails_nothing(lastin, command):
    steps, store = 2500, start_collectors(lastin)
    args = {"run": ["-n", 2, "--", SAMPLE_NODE, steps],
            "replay": [lastin.workload(lockstep(2, steps))]}[command]
    first, second = addresses(2)
    with proxy_to(first) as detour:
        hosts = [start_host(lastin, [way, second], index, *store, *args, command=command)
                 for index, way in enumerate([first, detour])]
        wait_for_saved(lastin, 1, *store)
    assert [host.wait(120) for host in hosts] == [0, 0], hosts[0].stderr.read()
    assert saved(lastin, *store) == steps


def test_a_paused_collector_does_not_hold_the_jobs_output_open(lastin):
    hosts = start_hosts(lastin, 2, "--", "sh", "-c", "echo; until [ -e go ]; do sleep 0.1; done")
    for host in hosts:
        host.stdout.readline()
    collectors = [one for one in psutil.process_iter(["cmdline"])
                  if "--in-job" in (words := " ".join(one.info["cmdline"] or []))
                  and f"{lastin.folder}/" in words]
    assert len(collectors) == 3
    try:
        for collector in collectors:
            collector.suspend()
        (lastin.folder / "go").touch()
        for host in hosts:
            host.communicate(timeout=30)
    finally:
        for collector in collectors:
            collector.kill()


def test_a_launcher_ends_although_a_call_into_the_store_never_returns(lastin):
    launcher = lastin.start("mpi", "--", "sh", "-c", 'mkfifo "$LASTIN_JOB_DIR/run-0"; exit 5')
    try:
        assert "does not answer" in launcher.communicate(timeout=60)[1]
        assert launcher.returncode == 5
    finally:
        os.killpg(launcher.pid, signal.SIGKILL)


@pytest.mark.parametrize("odd, flags", [
    (2, ["--node-timeout", 600]), (1, ["--transport", "udp"]), (2, ["--buffer-records", 10]),
    (2, ["--stamp-period-ms", 5]), (0, ["--tie-us", 5])])
def test_the_host_whose_settings_differ_is_named(lastin, odd, flags):
    hosts = addresses(3)
    for host in [start_host(lastin, hosts, index, "-n", 3, *flags * (index == odd), "--", "true")
                 for index in range(3)]:
        assert f"host {odd} was started unlike" in host.communicate(timeout=60)[1]


def test_a_host_that_is_given_another_store_is_named(lastin):
    (lastin.folder / "link").symlink_to("lastin-data")
    (lastin.folder / "other").mkdir()
    for store, status in ("other", 2), ("link", 0):
        hosts = addresses(2)
        for host in [start_host(lastin, hosts, index, "-n", 2, "--run", "only",
                                *["--store", store] * index, "--", SAMPLE_NODE, 5)
                     for index in range(2)]:
            errors = host.communicate(timeout=60)[1]
            assert host.returncode == status, errors
            assert ("host 1's --store, other, is another folder" in errors) == (status != 0)
    assert [run["state"] for run in lastin.json("runs")] == ["ended"]


def test_a_run_over_hosts_is_over_when_all_its_nodes_have_exited(lastin):
    assert [host.wait(60) for host in start_hosts(lastin, 2, "--", "true")] == [0, 0]
    wait_until(lambda: [run["state"] in ("open", "silent")
                        for run in lastin.json("runs")] == [False])


def test_a_store_that_cannot_be_made_stops_no_host(lastin):
    (lastin.folder / "lastin-data").touch()
    hosts = start_hosts(lastin, 2, "--", SAMPLE_NODE, 5)
    assert "".join(host.communicate(timeout=60)[1] for host in hosts).count("not recording") == 1
    assert [host.returncode for host in hosts] == [0, 0]


def test_a_launcher_can_be_started_again_while_another_is_still_missing(lastin):
    hosts = addresses(3)

    def start(index):
        return start_host(lastin, hosts, index, "-n", 3, "--", SAMPLE_NODE, 5)

    def call(index):
        host = start(index)
        links = psutil.Process(host.pid).connections
        wait_until(lambda: any(one.status == psutil.CONN_ESTABLISHED for one in links()))
        time.sleep(0.5)  # For its greeting. Without that, this is an ordinary start.
        return host

    first, stopped = start(0), call(1)
    stopped.kill()
    stopped.wait()
    assert [host.wait(60) for host in (call(1), start(2), first)] == [0] * 3
