"""Nothing that lastin does destroys, hides or exposes saved records."""

import os
import shutil
import signal
import sqlite3
import subprocess
import urllib.request
from contextlib import closing

import psutil
import pytest
from bench.mpi.jobs import MPICH
from conftest import LASTIN, free_ports, wait_until
from live_run import FOREVER, SAMPLE_NODE, family, is_gone, kill_all, lockstep, wait_for_saved
from mpi_programs import mpirun
from standing import Collectors, finish_cleanly, listing, record, start_load
from viewing import start_server
from whole_job import OtherMachine, start_with_own_collectors

STORE = "lastin-data"


def mount_elsewhere(lastin):
    """Gives a machine that has the store as `mounted`, with locks of its own, as sshfs has."""
    far = OtherMachine(lastin)
    (lastin.folder / "mounted").mkdir()
    far.spawn("bindfs", "-f", "--no-allow-other", STORE, "mounted")
    wait_until(lambda: far.spawn("mountpoint", "-q", "mounted").wait() == 0, what="the mount")
    return far


def record_job(lastin, name):
    """Returns the folder of a run that had collectors of its own, and has three whole copies."""
    flags = [lastin.workload(lockstep(2, 20)), "--run", name, "--key-file", lastin.key_file(),
             "--hosts", ",".join(f"127.0.0.1:{port}" for port in free_ports(2))]
    launchers = [lastin.start("replay", *flags, "--host-index", index) for index in range(2)]
    assert [launcher.wait(60) for launcher in launchers] == [0, 0]
    folder = lastin.folder / STORE / f"job-{lastin.json('runs')[-1]['id']}"
    wait_until(lambda: not any(str(folder) in (one.info["cmdline"] or ())
                               for one in psutil.process_iter(["cmdline"])), what="their end")
    lastin.run("verify", "--repair")
    return folder


def reading_commands(run):
    one = ["--run", run]
    return [["runs"], ["status"], ["verify"], ["barriers", *one], ["list", "step", *one],
            ["why", "step", 3, *one], ["top", *one], ["export", "step", "--format", "csv", *one],
            ["report", "--output", "report.html", *one], ["compare", run, run],
            ["profile", *one]]


def contents(folder):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes())
            for path in [folder, *folder.rglob("*")]}


@pytest.mark.parametrize("side_files", [True, False])
def test_no_reader_changes_a_byte_of_a_whole_store_here_or_through_a_mount(lastin, side_files):
    lastin.run("replay", lastin.workload(lockstep(2, 20)), "--run", "local")
    record_job(lastin, "job")
    store = lastin.folder / STORE
    for slot in () if side_files else range(3):
        with closing(sqlite3.connect(store / f"collector-{slot}" / "store.db")) as db:
            db.execute("SELECT count(*) FROM rows")
    assert bool(list(store.glob("*/*-shm"))) == side_files
    before = contents(store)
    for machine, name in (lastin, STORE), (mount_elsewhere(lastin), "mounted"):
        server, printed = start_server(machine, "--store", name)
        for run in "local", "job":
            for words in [*reading_commands(run), ["watch", "--run", run]]:
                machine.run(*words, "--store", name)
            urllib.request.urlopen(urllib.request.Request(
                f"{printed['url'].rsplit('/', 1)[0]}/api/runs/{run}/barriers/step/generations/3",
                headers={"Authorization": f"Bearer {printed['token']}"})).close()
        with open(f"/proc/{server.pid}/maps") as maps:
            assert "store.db" not in maps.read()
        after = contents(store)
        assert [path for path in before | after if before.get(path) != after.get(path)] == []


def test_no_command_from_a_mount_with_its_own_locks_costs_a_live_run_a_record(lastin):
    record(lastin, "--run", "ended", generations=100)
    workload = lastin.workload(lockstep(2, 5))
    nowhere = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    lastin.run("replay", workload, "--run", "cut", "--collectors", nowhere,
               "--key-file", lastin.key_file())
    [undelivered] = lastin.folder.glob("*.undelivered")
    far, flags = mount_elsewhere(lastin), ["--store", "mounted"]
    load = start_load(lastin, rate=300)
    wait_for_saved(lastin, 10, "--run", "load")
    own_files = [lastin.folder / STORE / name for name in ("key", "collectors", "machine")]
    before = [path.read_bytes() for path in own_files]

    for words in [*reading_commands("load"), ["verify", "--repair"]]:
        assert far.run(*words, *flags, status=None).returncode >= 0
    for words in (["recover", undelivered], ["delete", "--run", "load", "--force"],
                  ["delete", "--run", "ended"]):
        assert "not on a local file system" in far.refused(*words, *flags)
    far.run("replay", workload, "--run", "second", *flags)
    seen = listing(far, "--run", "ended", *flags)

    assert [path.read_bytes() for path in own_files] == before
    confirmed = finish_cleanly(load)["saved"]
    runs = {run["run"]: run["saved"] for run in lastin.json("runs")}
    assert runs == {"ended": len(seen), "load": confirmed, "second": 5}
    assert listing(lastin, "--run", "ended") == seen
    assert [row["state"] for row in lastin.json("list", "step", "--run", "load")] == (
        ["saved"] * confirmed)
    assert not list(lastin.folder.glob(f"{STORE}/*/damaged*"))


@pytest.mark.parametrize("name", ["key.new", "machine.new", "collectors.new", "key", "launchers",
                                  "collector-1/log"])
def test_a_link_that_was_left_in_the_store_is_not_written_through(lastin, name):
    left, behind = lastin.folder / STORE / name, lastin.folder / "behind"
    left.parent.mkdir(parents=True)
    left.symlink_to(behind)
    lastin.run("replay", lastin.workload(lockstep(2, 5)))
    assert not behind.exists()
    assert [run["saved"] for run in lastin.json("runs")] == [5]


def test_a_name_deletes_nothing_while_a_namesake_may_be_hidden(lastin):
    older, newer = (record_job(lastin, "night") for _ in range(2))
    newer.chmod(0)
    # Root may read anywhere until it gives that up.
    as_user = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    status = lastin.spawn(*as_user, LASTIN, "delete", "--run", "night").wait(60)
    newer.chmod(0o755)
    assert status == 3 and (older / "collector-0.rows").exists()


def test_another_user_keeps_the_files_that_root_repairs(lastin):
    record(lastin, generations=100)
    store = lastin.folder / STORE
    subprocess.run(["chown", "-R", "2001:2001", store], check=True)
    with (store / "collector-0" / "store.db").open("r+b") as file:
        file.write(bytes(4096))
    shutil.rmtree(store / "collector-1")
    lastin.run("verify", "--repair")
    assert {path.stat().st_uid for path in store.glob("collector-*/**/*")} == {2001}


def test_the_collectors_of_a_store_that_was_removed_stay_out_of_its_successor(lastin):
    old = start_load(lastin, "--run", "old", rate=300)
    wait_for_saved(lastin, 1)
    collectors = family(old)
    (lastin.folder / STORE).rename(lastin.folder / "moved")
    new = start_load(lastin, "--run", "new", rate=300)
    wait_until(lambda: all(map(is_gone, collectors)), what="the old collectors' end")
    wait_for_saved(lastin, 10, "--run", "new")
    finish_cleanly(new)
    assert [run["run"] for run in lastin.json("runs")] == ["new"]


def test_a_job_whose_folder_was_moved_leaves_no_empty_run(lastin):
    processes = start_with_own_collectors(lastin)
    [folder] = lastin.folder.glob(f"{STORE}/job-*")
    folder.rename(lastin.folder / "moved")
    launchers = [one for one in processes if one.ppid() == os.getpid()]
    for launcher in launchers:
        launcher.terminate()
    wait_until(lambda: all(map(is_gone, launchers)), 60)
    kill_all(reversed(processes))
    assert lastin.json("runs", status=None) == []


def test_a_jobs_collector_that_crashes_at_each_start_is_given_up(lastin):
    processes = start_with_own_collectors(lastin)
    warden = processes[3]

    def crash_the_next():
        try:
            for collector in warden.children():
                collector.rlimit(psutil.RLIMIT_CORE, (0, 0))
                collector.send_signal(signal.SIGSYS)
        except psutil.NoSuchProcess:
            pass
        return is_gone(warden)

    wait_until(crash_the_next, what="the warden's end")


def test_a_launcher_keeps_a_run_from_being_deleted_until_its_scripts_job_has_ended(lastin):
    store = Collectors(lastin).start().ready().flags
    job = lastin.start("run", "--run", "night", *store, "--", "sh", "-c", '"$@"; exec sleep 600',
                       "-", *mpirun(MPICH, 2, SAMPLE_NODE, FOREVER))
    wait_for_saved(lastin, 1, *store)
    launcher = psutil.Process(job.pid)
    wait_until(lambda: [one.status for one in launcher.connections()] == ["ESTABLISHED"] * 3)
    [script] = [one for one in launcher.children() if one.name() == "sh"]
    [hydra], processes = script.children(), script.children(recursive=True)
    hydra.suspend()
    kill_all(one for one in processes if one != hydra)
    assert "still recording" in lastin.refused("delete", "--run", "night", *store)
    hydra.kill()
    wait_until(lambda: not launcher.connections(), what="the launcher's letting go")
    wait_until(lambda: lastin.run("delete", "--run", "night", *store, status=None).returncode == 0)


def test_mpi_refuses_a_wrong_key_or_list_before_the_job_starts(lastin):
    store = Collectors(lastin).start().ready().flags
    job = ["--", "touch", "started"]
    assert "no spaces" in lastin.refused("mpi", store[0], store[1].replace(",", ", "), *store[2:],
                                         *job)
    assert not (lastin.folder / "started").exists()
    # Collectors that take a quarter of a second to answer are not waited for.
    wrong = [*store[:3], lastin.key_file("wrong")]
    wait_until(lambda: lastin.run("mpi", *wrong, *job, status=None).returncode == 2)
