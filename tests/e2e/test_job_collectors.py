"""Collectors inside the job, on hosts that share only a folder: one with no locks and no shared
mappings, which shows new files late and loses what was not synced (tests/shared_fs)."""

import contextlib
import os
import shutil
from pathlib import Path

import psutil
import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import BUILD, LASTIN, json_lines, wait_until
from live_run import (FOREVER, SAMPLE_NODE, check_totals, is_gone, lockstep, saved,
                      wait_for_saved)
from mpi_programs import build, sanitizer_options  # noqa: F401
from site_hosts import Hosts
from standing import flip_bits
from whole_job import kill_for_good

STORE = ["--store", "shared-fs/store"]


def cluster(lastin, count):
    """The library gets into every process by /etc/ld.so.preload, in the hosts' own /etc."""
    hosts = Hosts(lastin, [f"n{number + 1}" for number in range(count)])
    etc, real = lastin.folder / "etc", lastin.folder / "real-etc"
    for folder in etc, real, lastin.folder / "shared-fs":
        folder.mkdir()
    for path in Path("/etc").iterdir():
        (etc / path.name).symlink_to(path.readlink() if path.is_symlink() else real / path.name)
    (etc / "ld.so.preload").unlink(missing_ok=True)
    (etc / "ld.so.preload").write_text(f"{BUILD}/lib/libshared_fs.so\n")
    for host in *hosts, hosts.hub:
        host.shell("mount --rbind /etc real-etc; mount --bind etc /etc")
    return hosts


def job_folder(lastin):
    [folder] = (lastin.folder / STORE[1]).glob("job-*")
    return folder


def processes(host):
    return host.init.children(recursive=True)


def collectors_on(host):
    def is_collector(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return "--in-job" in process.cmdline()

    return list(filter(is_collector, processes(host)))


def wait_for_copies(hub, hosts):
    wait_until(lambda: [(run["copies"], run["hosts"]) for run in hub.json("runs", *STORE)]
               == [(3, hosts)], what=f"three copies on {hosts} hosts")


def read(host, barrier):
    """What is saved so far, as text."""
    lines = host.run("list", barrier, "--chains", "--json", *STORE).stdout.splitlines()
    return [line for line in lines if json_lines(line)[0]["state"] == "saved"]


def kill_outright(hosts, launcher):
    """No process lives to see another die."""
    launcher = psutil.Process(launcher.pid)
    doomed = [launcher, *launcher.children(recursive=True)]
    doomed += [one for host in hosts if not is_gone(host.init) for one in processes(host)]
    for action in psutil.Process.suspend, psutil.Process.kill:
        for one in doomed:
            with contextlib.suppress(psutil.NoSuchProcess):
                action(one)
    wait_until(lambda: all(map(is_gone, doomed)), what="the end of the job")


def ended_runs(host, count=1):
    def probe():
        runs = json_lines(host.run("runs", "--json", *STORE, status=None).stdout)
        return [run["state"] for run in runs] == ["ended"] * count and runs

    return wait_until(probe, what="the runs' ends")


def test_the_file_system_refuses_what_it_should(lastin):
    hub = cluster(lastin, 0).hub
    script = """
import fcntl, mmap, os
file = os.open("shared-fs/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"x")
for call in (lambda: fcntl.flock(file, fcntl.LOCK_SH), lambda: fcntl.lockf(file, fcntl.LOCK_SH),
             lambda: mmap.mmap(file, 1)):
    try:
        call()
    except OSError as error:
        print(error.strerror)"""
    out, _ = hub.spawn("/usr/bin/python3", "-c", script).communicate()
    assert out.splitlines() == ["Function not implemented", "No locks available", "No such device"]


@pytest.mark.parametrize("slot", range(3))
def test_nothing_saved_is_lost_with_a_host_and_then_the_job(lastin, build, slot):  # noqa: F811
    hosts = cluster(lastin, 4)
    hub, victim = hosts.hub, hosts[3 - slot]
    job = hub.start("mpi", *STORE, "--", *hosts.mpirun(OPENMPI, 1), build(OPENMPI, "lockstep.c"),
                    FOREVER)
    wait_for_saved(hub, 200, *STORE)
    wait_for_copies(hub, 3)
    assert [len(collectors_on(host)) for host in hosts] == [0, 1, 1, 1]

    # The other two go on saving.
    kill_for_good(collectors_on(victim)[0])
    wait_for_saved(hub, saved(hub, *STORE) + 300, *STORE)
    seen = [read(hub, "world")]
    victim.lose_power()
    seen.append(read(hub, "world"))
    kill_outright(hosts, job)
    seen.append(read(hub, "world"))
    assert len(seen[0]) > 200 and seen[1][:len(seen[0])] == seen[0]
    assert seen[2][:len(seen[1])] == seen[1]
    assert hub.json("why", "world", FOREVER, *STORE)[0]["state"] == "pending"
    # A reader copies a log's last entry if only one of the two had stored it.
    added = list(job_folder(lastin).glob("*.added-*"))
    assert len(list(job_folder(lastin).iterdir())) - len(added) <= 7
    assert len(added) <= len(hub.json("verify", *STORE, status=None))

    # Even without one of the two files that have it all.
    (job_folder(lastin) / f"collector-{(slot + 1) % 3}.rows").unlink()
    wait_until(lambda: hub.run("list", "world", *STORE, status=None).returncode == 0)
    assert read(hub, "world")[:len(seen[2])] == seen[2]


def test_collectors_that_die_are_started_again_and_catch_up(lastin):
    hosts = cluster(lastin, 3)
    hub = hosts.hub
    job = hub.start("run", *STORE, "--", *hosts.mpirun(OPENMPI, 1), SAMPLE_NODE, FOREVER)
    wait_for_saved(hub, 1, *STORE)
    wait_for_copies(hub, 3)
    before = read(hub, "step")
    for victims in (0,), (0, 1), (0, 1, 2):
        doomed = [one for index in victims for one in collectors_on(hosts[index])]
        assert len(doomed) == len(victims)
        for collector in doomed:
            collector.kill()
        wait_until(lambda: all(map(is_gone, doomed)) and all(map(collectors_on, hosts)),
                   what="their successors")
        wait_for_saved(hub, saved(hub, *STORE) + 100, *STORE)
        wait_for_copies(hub, 3)
    assert read(hub, "step")[:len(before)] == before
    assert hub.json("runs", *STORE)[0]["dropped"] == 0

    wardens = [collectors_on(host)[0].parent() for host in hosts]
    job.terminate()
    job.communicate(timeout=60)
    wait_until(lambda: all(map(is_gone, wardens)), what="the wardens' end")


def test_with_two_hosts_a_record_is_saved_only_on_both(lastin):
    hosts = cluster(lastin, 2)
    hub = hosts.hub
    job = hub.start("run", *STORE, "--", *hosts.mpirun(OPENMPI, 1), SAMPLE_NODE, FOREVER)
    wait_for_saved(hub, 1, *STORE)
    wait_for_copies(hub, 2)
    assert [len(collectors_on(host)) for host in hosts] == [2, 1]
    wait_until(lambda: [row["state"] for row in hub.json("status", *STORE)][:3] == ["up"] * 3
               and hub.json("status", *STORE)[3]["state"] in ("running", "waiting"))
    assert "still recording" in hub.refused("delete", "--run", hub.json("runs", *STORE)[0]["run"],
                                            *STORE)

    [lone] = collectors_on(hosts[1])
    lone.suspend()
    wait_until(lambda: all(psutil.Process(thread.id).status() == psutil.STATUS_STOPPED
                           for thread in lone.threads()))
    before = read(hub, "step")
    wait_until(lambda: hub.json("runs", *STORE)[0]["pending"] > 100)
    assert read(hub, "step") == before
    assert hub.json("why", "step", len(before), *STORE)[0]["state"] == "pending"

    # Nor does the job's end make two copies on one host count.
    kill_for_good(lone)
    [rank] = [one for one in processes(hosts[1]) if one.name() == SAMPLE_NODE.name]
    rank.kill()
    job.communicate(timeout=60)
    assert read(hub, "step") == before


def test_jobs_of_each_kind_share_a_store_at_once(lastin, build):  # noqa: F811
    hosts = cluster(lastin, 3)
    hub = hosts.hub
    bare = ["env", f"LASTIN_STORE={lastin.folder / STORE[1]}", "LASTIN_RUN=bare", "LASTIN_JOB=one",
            f"LASTIN_PROGRAM={LASTIN}", f"LASTIN_JOB_DIR={lastin.folder}/shared-fs"]
    jobs = [
        hub.start("mpi", "--run", "mpi", *STORE, "--", *hosts.mpirun(OPENMPI, 2),
                  build(OPENMPI, "lockstep.c"), 50),
        hub.start("run", "--run", "runtime", *STORE, "--", *hosts.mpirun(MPICH, 2),
                  SAMPLE_NODE, 50),
        hub.spawn(*bare, *hosts.mpirun(MPICH, 1), SAMPLE_NODE, 50),
        *(host.start("run", "--run", "launchers", "-n", 3, "--hosts", "n1,n2,n3", "--host-index",
                     index, "--key-file", key, *STORE, "--", SAMPLE_NODE, 50)
          for key in [lastin.key_file()] for index, host in enumerate(hosts)),
        hosts[0].start("replay", "--run", "one host", lastin.workload(lockstep(2, 50)), *STORE),
        hosts[1].start("replay", "--run", "simulated", "--simulate", "workload.json", *STORE)]
    outputs = [job.communicate(timeout=120) for job in jobs]
    assert [job.returncode for job in jobs] == [0] * len(jobs), outputs
    check_totals(outputs[1][0], 6, 50)
    assert "the job has one host" in outputs[-2][1] and outputs[1][1] == ""
    runs = {run["run"]: run for run in ended_runs(hub, 6)}
    assert {name: (run["hosts"], run["dropped"], run["pending"], run["saved"] >= 50)
            for name, run in runs.items()} == {
        name: (count, 0, 0, True) for count, names in
        {3: ["mpi", "runtime", "bare", "launchers"], 1: ["one host", "simulated"]}.items()
        for name in names}
    wait_until(lambda: not any(map(collectors_on, hosts)), what="the collectors' end")
    store = lastin.folder / STORE[1]
    assert [len({*os.listdir(folder)} - {"spare-run"}) for folder in store.iterdir()] == [7] * 6
    assert hub.run("run", "--run", "bare", *STORE, "--", "echo", "ran").stdout == "ran\n"

    # A copy reads as the original, and takes runs of one machine beside the jobs'.
    shutil.copytree(store, lastin.folder / "lastin-data")
    lastin.run("replay", "workload.json", "--run", "local")
    lastin.run("verify")
    assert lastin.json("list", "world", "--run", "mpi") == hub.json("list", "world", "--run", "mpi",
                                                                    *STORE)
    [runtime] = lastin.folder.glob(f"lastin-data/job-{runs['runtime']['id']}")
    before = lastin.json("list", "step", "--run", "runtime")
    (runtime / "collector-0.rows").unlink()
    flip_bits(runtime / "collector-1.rows", 20, seed=1)
    lastin.run("verify", status=1)
    lastin.run("verify", "--repair")
    (runtime / "collector-2.rows").unlink()
    assert lastin.json("list", "step", "--run", "runtime") == before
    lastin.run("delete", "--run", "mpi")
    assert len(lastin.json("runs")) == 6
    assert sorted(len(os.listdir(one)) for one in lastin.folder.glob("lastin-data/job-*"))[0] == 1


def test_a_job_that_its_script_has_moved_away_leaves_no_run_behind(lastin):
    hosts = cluster(lastin, 2)
    script = f'"$@" && mkdir archive && mv {STORE[1]}/job-* archive'
    hosts.hub.run("run", *STORE, "--", "sh", "-c", script, "-", *hosts.mpirun(OPENMPI, 1),
                  SAMPLE_NODE, 5)
    assert os.listdir(lastin.folder / STORE[1]) == []


def test_what_the_collectors_missed_is_recovered(lastin):
    hosts = cluster(lastin, 3)
    hub = hosts.hub
    script = '[ $(hostname) = n3 ] || export LASTIN_PROGRAM=true; exec "$@"'
    one_collector = ["sh", "-c", script, "-"]
    done = hub.run("run", *STORE, "--", *hosts.mpirun(OPENMPI, 1), *one_collector, SAMPLE_NODE, 50)
    check_totals(done.stdout, 3, 50)
    assert "lastin recover" in done.stderr and saved(hub, *STORE) == 0
    for file in lastin.folder.glob("*.undelivered"):
        hub.run("recover", file, *STORE)
    assert ended_runs(hub)[0]["saved"] == 50
    assert len(read(hub, "step")) == 50


@pytest.mark.parametrize("trouble", ["not shared", "cannot be made"])
def test_a_bad_folder_is_named_and_the_job_runs_on(lastin, build, trouble):  # noqa: F811
    hosts = cluster(lastin, 2)
    if trouble == "not shared":
        hosts[1].shell("mount -t tmpfs own shared-fs")
    else:
        (lastin.folder / STORE[1]).touch()
    mpirun = hosts.mpirun(OPENMPI, 1)
    jobs = [hosts.hub.start("mpi", *STORE, "--", *mpirun, build(OPENMPI, "lockstep.c"), 5),
            hosts.hub.start("run", *STORE, "--", *mpirun, SAMPLE_NODE, 5)]
    outputs = [job.communicate(timeout=120) for job in jobs]
    assert [job.returncode for job in jobs] == [0, 0]
    check_totals(outputs[1][0], 2, 5)
    for _, err in outputs:
        line = next(one for one in err.splitlines() if "setpgid" not in one)  # Open MPI's own.
        assert STORE[1] in line and "--store" in line
        assert ("n2" in line) == (trouble == "not shared")
