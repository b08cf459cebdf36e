"""Jobs of which no process is left to say that they ended, and those that only look so."""

import contextlib
import socket
import subprocess
import threading
import time

import psutil
import pytest
from bench.mpi.jobs import MPICH
from conftest import preloading, wait_until
from live_run import (FOREVER, SAMPLE_NODE, family, is_gone, kill_all, lockstep, saved,
                      start_collectors, wait_for_saved)
from mpi_programs import mpirun
from standing import Collectors
from whole_job import NO_LOCKS, OtherMachine, kill_for_good, start_with_own_collectors, suspended


def state(lastin, *flags):
    return lastin.json("runs", *flags)[0]["state"]


def start_job(lastin, kind):
    """Returns all its processes, and the flags that name its store."""
    if kind == "own":
        return start_with_own_collectors(lastin), []
    store = start_collectors(lastin) if kind == "standing" else []
    job = lastin.start("replay", lastin.workload(lockstep(2, FOREVER)), "--run", "night", *store)
    wait_for_saved(lastin, 20, *store)
    return [psutil.Process(job.pid), *family(job)], store


@pytest.mark.parametrize("kind", ["standing", "local", "own"])
def test_a_follower_ends_with_a_job_that_was_killed_whole(lastin, kind):
    processes, store = start_job(lastin, kind)
    follower = lastin.start("list", "step", "--follow", "--json", *store, stdout=subprocess.DEVNULL)
    with suspended(processes):
        status = 3 if kind == "local" else 2
        assert "still recording" in lastin.refused("delete", "--run", "night", *store,
                                                   status=status)
        assert state(lastin, *store) == "open" and follower.poll() is None
        kill_all(processes)
    follower.wait(60)
    wait_until(lambda: all(map(is_gone, processes)))
    assert state(lastin, *store) == "incomplete"
    # It stays so while another run records there.
    lastin.start("replay", "workload.json", "--run", "later", *store)
    wait_for_saved(lastin, 1, "--run", "later", *store)
    wait_until(lambda: state(lastin, *store) == "incomplete")
    lastin.run("delete", "--run", "night", *store)


def test_with_no_locks_a_suspended_job_is_told_from_a_killed_one(lastin):
    processes = start_with_own_collectors(lastin, *NO_LOCKS, env=preloading("shared_fs"))
    with suspended(processes):
        assert "still recording" in lastin.refused("delete", "--run", "night", *NO_LOCKS)
        assert state(lastin, *NO_LOCKS) == "open"
        kill_all(processes)
    wait_until(lambda: state(lastin, *NO_LOCKS) == "incomplete")
    lastin.run("delete", "--run", "night", *NO_LOCKS)


def test_delete_spares_a_silent_job_that_it_cannot_see(lastin):
    processes = start_with_own_collectors(lastin, *NO_LOCKS, env=preloading("shared_fs"))
    far = OtherMachine(lastin)
    with suspended(processes):
        assert "killed or is suspended" in far.refused("delete", "--run", "night", *NO_LOCKS,
                                                       status=3)
    wait_for_saved(lastin, saved(lastin, *NO_LOCKS) + 20, *NO_LOCKS)


def test_on_another_machine_a_job_that_was_killed_whole_is_silent_and_its_follower_ends(lastin):
    processes = start_with_own_collectors(lastin)
    far = OtherMachine(lastin)
    follower = far.start("list", "step", "--follow", stdout=subprocess.DEVNULL)
    [before] = far.json("runs")
    assert (before["state"], before["silent_since_unix_ns"]) == ("open", None)
    with suspended(processes):
        kill_all(reversed(processes))
    killed_ns = time.time_ns()
    wait_until(lambda: state(far) == "silent", 6)
    assert before["started_unix_ns"] < far.json("runs")[0]["silent_since_unix_ns"] < killed_ns + 2e9
    assert "silent" in follower.communicate(timeout=60)[1] and follower.returncode == 0


def test_a_live_job_is_open_on_a_machine_whose_clock_is_ahead(lastin):
    start_with_own_collectors(lastin)
    far, ahead = OtherMachine(lastin), preloading("clock_ahead")
    wait_until(lambda: far.json("runs", env=ahead)[0]["state"] == "open")
    wait_until(lambda: [row["state"] for row in far.json("status", env=ahead, status=None)
                        if row["kind"] == "collector"] == ["up"] * 3)


def test_delete_spares_a_run_of_one_machine_whose_collectors_are_dead(lastin):
    processes, _ = start_job(lastin, "local")
    collectors = [one for one in processes if "collector" in one.cmdline()]
    assert len(collectors) == 3
    with suspended(processes):
        for collector in collectors:
            collector.kill()
        wait_until(lambda: all(map(is_gone, collectors)))
        assert "still recording" in lastin.refused("delete", "--run", "night", status=3)
    # Its launcher starts them again.
    wait_for_saved(lastin, saved(lastin) + 20)


def test_collectors_of_one_machine_that_keep_dying_are_back_within_five_seconds(lastin):
    job = lastin.start("run", "--", *mpirun(MPICH, 2, SAMPLE_NODE, FOREVER))
    wait_for_saved(lastin, 1)
    killed = set()

    def successors():
        with contextlib.suppress(psutil.NoSuchProcess):
            return {one for one in psutil.Process(job.pid).children()
                    if "collector" in one.cmdline()} - killed

    while len(killed) < 36:
        for collector in wait_until(successors, 5, "a successor"):
            collector.kill()
            killed.add(collector)
    wait_for_saved(lastin, saved(lastin) + 20)


def test_a_job_that_outlives_its_collectors_stays_open(lastin):
    processes = start_with_own_collectors(lastin)
    for collector in processes[:3]:
        kill_for_good(collector)
    # It waits until their last statuses no longer count.
    assert "still recording" in lastin.refused("delete", "--run", "night")
    assert state(lastin) == "open"
    with suspended(processes[6:]):
        kill_all(processes[6:])
    wait_until(lambda: state(lastin) == "incomplete")


class Proxy:
    """Passes connections on to a port, until it closes them all in good order."""

    def __init__(self, address):
        host, port = address.split(":")
        self._target = host, int(port)
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = [self._sockets[0].accept()[0], socket.create_connection(self._target)]
                self._sockets += ends
                for pair in ends, ends[::-1]:
                    threading.Thread(target=self._pass_on, args=pair, daemon=True).start()

    @staticmethod
    def _pass_on(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)

    def close(self):
        for one in self._sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)


def test_a_proxy_that_closes_its_connections_ends_no_run(lastin):
    store = start_collectors(lastin)
    proxies = [Proxy(address) for address in store[1].split(",")]
    workload = lastin.workload(lockstep(2, FOREVER))
    lastin.start("replay", workload, "--run", "cut", *store[2:],
                 "--collectors", ",".join(proxy.address for proxy in proxies))
    wait_for_saved(lastin, 20, *store)
    for proxy in proxies:
        proxy.close()
    # This one ends later, so by its note the collectors have judged both.
    job = lastin.start("replay", workload, "--run", "killed", *store)
    wait_for_saved(lastin, 20, "--run", "killed", *store)
    doomed = [psutil.Process(job.pid), *family(job)]
    with suspended(doomed):
        kill_all(doomed)
    wait_until(lambda: lastin.json("runs", *store)[1]["state"] == "incomplete")
    assert state(lastin, *store) == "open"


def test_a_run_is_saved_while_another_in_its_store_is_suspended(lastin):
    processes, _ = start_job(lastin, "local")
    with suspended(processes):
        lastin.run("run", "-n", 2, "--run", "second", "--", SAMPLE_NODE, 5)
        assert not list(lastin.folder.glob("*.undelivered"))
        assert saved(lastin, "--run", "second") == 5


def test_a_killed_jobs_key_goes_with_the_next_run_of_any_kind(lastin):
    job = lastin.start("run", "--", "sleep", 600)
    [key] = wait_until(lambda: list(lastin.folder.glob(".lastin-job-*")), what="the job's folder")
    job.kill()
    job.wait()
    lastin.run("run", "-n", 1, "--", SAMPLE_NODE, 1)
    assert not key.exists()


def test_a_run_that_is_suspended_at_its_end_still_delivers(lastin):
    collectors = Collectors(lastin).start().ready()
    with suspended([psutil.Process(one.pid) for one in collectors.processes.values()]):
        job = lastin.start("replay", lastin.workload(lockstep(2, 50)), *collectors.flags)
        wait_until(lambda: any(lastin.folder.glob("*.undelivered")), 60, "the run's end")
        with suspended([psutil.Process(job.pid), *family(job)]):
            time.sleep(3.5)  # Past the two seconds for which it waits.
    assert job.wait(60) == 0
    assert list(lastin.folder.glob("*.undelivered")) == []
    assert saved(lastin, *collectors.flags) == 50
