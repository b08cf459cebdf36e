"""The store and the operator's tools: delete, verify, repair and copying."""

import contextlib
import os
import select
import shutil
import signal
import sqlite3
import subprocess
import time
import urllib.request
from pathlib import Path

import psutil
import pytest
from conftest import BUILD, LASTIN, free_ports, json_lines, preloading, wait_until
from live_run import SAMPLE_NODE, Machine, lockstep, saved, wait_for_saved
from standing import Collectors
from viewing import serve
from whole_job import kill_for_good

STORE = "lastin-data"


def start_job(lastin, name, hosts, steps=50):
    """A launcher for each host, so that the run has its collectors inside the job."""
    workload = lastin.workload(lockstep(hosts, steps), f"{name}.json")
    places = ",".join(f"127.0.0.1:{port}" for port in free_ports(hosts))
    key = lastin.key_file(f"{name}.key")
    return [lastin.spawn("unshare", "--map-root-user", "--uts", "sh", "-c",
                         'hostname "$0" && exec "$@"', f"n{index}", LASTIN, "replay", workload,
                         "--run", name, "--key-file", key, "--hosts", places, "--host-index", index)
            for index in range(hosts)]


def folder_of(lastin, name):
    [run] = [run for run in lastin.json("runs", status=None) if run["run"] == name]
    return lastin.folder / STORE / f"job-{run['id']}"


def collectors_of(folder):
    return [one for one in psutil.process_iter(["cmdline"])
            if {"--in-job", str(folder)} <= set(one.info["cmdline"] or ())]


def record_job(lastin, name, hosts):
    """Returns the folder of a run of 50 steps, which has ended with three whole copies."""
    for launcher in start_job(lastin, name, hosts):
        assert launcher.wait(60) == 0, launcher.stderr.read()
    folder = folder_of(lastin, name)
    wait_until(lambda: not collectors_of(folder), what="the collectors' end")
    lastin.run("verify", "--repair", "--run", name)
    assert saved(lastin, "--run", name) == 50
    return folder


def end_job(launchers, folder):
    """A job's collectors leave its process groups."""
    for launcher in launchers:
        os.killpg(launcher.pid, signal.SIGKILL)
    for collector in collectors_of(folder):
        with contextlib.suppress(psutil.NoSuchProcess):
            collector.kill()


def holds_soon(probe, seconds=30):
    with contextlib.suppress(AssertionError):
        return wait_until(probe, seconds)


def test_delete_refuses_a_run_that_is_suspended(lastin):
    launcher = lastin.start("replay", lastin.workload(lockstep(2, 1_000_000)), "--run", "night")
    wait_for_saved(lastin, 1)
    launcher.send_signal(signal.SIGTSTP)
    wait_until(lambda: "is silent" in lastin.run("status", status=None).stdout, what="the pause")
    deletion = lastin.run("delete", "--run", "night", status=None)
    launcher.send_signal(signal.SIGCONT)
    assert deletion.returncode != 0, deletion.stdout
    assert saved(lastin, "--run", "night") > 0


def test_an_interrupted_deletion_is_finished_by_the_next(lastin):
    folder = record_job(lastin, "night", 2)
    rows = (folder / "collector-1.rows").read_bytes()
    lastin.run("delete", "--run", "night")
    (folder / "collector-1.rows").write_bytes(rows)
    lastin.run("delete", "--run", "night", status=None)
    assert os.listdir(folder) == ["run"]


class SmallDisks(Machine):
    """A mount namespace, in which each collector's folder is a file system of its own."""

    def __init__(self, lastin, folders):
        self._lastin = lastin
        mounts = "".join(f"mkdir {one}; mount -t tmpfs -o size=32m own {one}; " for one in folders)
        holder = lastin.spawn("unshare", "--map-root-user", "--mount", "sh", "-ec",
                              mounts + "echo made; exec sleep 3600")
        assert holder.stdout.readline(), holder.stderr.read()
        self._enter = ["nsenter", "--target", str(holder.pid), "--mount", "--user",
                       "--preserve-credentials", "env", f"--chdir={lastin.folder}"]
        self._root = Path(f"/proc/{holder.pid}/root{lastin.folder}")

    def path(self, name):
        return self._root / name

    def free_bytes(self, folder):
        return shutil.disk_usage(self._root / folder).free

    def leave_free(self, folder, size):
        (self._root / folder / "other").write_bytes(bytes(self.free_bytes(folder) - size))


def test_collectors_with_little_room_can_delete_a_run(lastin):
    folders = [f"collector{slot}" for slot in range(3)]
    disks = SmallDisks(lastin, folders)
    collectors = Collectors(lastin, places=[(disks, "127.0.0.1")] * 3).start().ready()
    fill = lastin.spawn(BUILD / "bin" / "fill_night", "--generations", 100_000, *collectors.flags)
    assert fill.wait(60) == 0
    collectors.whole_again()
    collectors.kill(number=signal.SIGTERM)
    for folder in folders:
        disks.leave_free(folder, 2 << 20)
    collectors.start().ready()
    lastin.run("delete", "--run", "night", *collectors.flags)

    def states():
        rows = lastin.json("status", *collectors.flags, status=None)
        return [row["state"] for row in rows]

    holds_soon(lambda: "failing" in states(), 3)  # The erasing follows the answer.
    assert holds_soon(lambda: states() == ["up"] * 3), states()


def test_verify_notices_that_an_idle_collectors_folder_is_gone(lastin):
    collectors = Collectors(lastin).start().ready()
    lastin.run("replay", lastin.workload(lockstep(2, 50)), *collectors.flags)
    # After this nothing is left to write.
    collectors.kill(number=signal.SIGTERM)
    collectors.start().ready().whole_again()
    collectors.wipe(0)
    verified = lastin.run("verify", *collectors.flags, status=None)
    assert verified.returncode != 0 or collectors.folder(0).exists(), verified.stdout


def test_a_read_only_job_of_two_hosts_reads_without_one_file(lastin):
    folder = record_job(lastin, "night", hosts=2)
    folder.chmod(0o555)

    def read():
        # Root may write anywhere until it gives that up.
        as_user = ["setpriv", "--bounding-set", "-dac_override"] if os.geteuid() == 0 else []
        return lastin.spawn(*as_user, LASTIN, "list", "step", "--json").communicate()

    before = read()
    assert len(json_lines(before[0])) == 50
    folder.chmod(0o755)
    (folder / "collector-0.rows").unlink()
    folder.chmod(0o555)
    after = read()
    folder.chmod(0o755)
    assert after == before


def test_a_jobs_collector_that_loses_its_file_catches_up(lastin):
    launchers = start_job(lastin, "night", hosts=3, steps=1_000_000)
    wait_for_saved(lastin, 1)
    wait_until(lambda: lastin.run("verify", status=None).returncode == 0, what="three copies")
    folder = folder_of(lastin, "night")
    try:
        (folder / "collector-0.rows").unlink()
        wait_for_saved(lastin, saved(lastin) + 100)
        assert holds_soon(lambda: lastin.run("verify", status=None).returncode == 0)
    finally:
        end_job(launchers, folder)


def test_a_store_reads_the_same_on_a_file_system_without_locks(lastin):
    lastin.run("replay", lastin.workload(lockstep(2, 50)))
    before = lastin.run("list", "step", "--json").stdout
    shutil.copytree(lastin.folder / STORE, lastin.folder / "shared-fs" / "store")
    time.sleep(0.5)  # It shows new files late.
    reader = lastin.start("list", "step", "--json", "--store", "shared-fs/store",
                          env=preloading("shared_fs"))
    after = None
    with contextlib.suppress(subprocess.TimeoutExpired):
        after = reader.communicate(timeout=60)
    assert after == (before, "")


def damage_hosts(disk):
    with contextlib.closing(sqlite3.connect(f"file:{disk}?immutable=1", uri=True)) as db:
        [value] = [value for key, value in db.execute("SELECT * FROM rows") if key[:1] == b"H"]
    data = disk.read_bytes()
    assert value in data
    disk.write_bytes(data.replace(value, value[:-1] + bytes([value[-1] ^ 1])))


@pytest.mark.parametrize("copies", [1, 3])
def test_damage_to_a_runs_host_names_is_noticed(lastin, copies):
    delay = {"op": "work", "node": 1, "step": 40, "us": 50_000}
    lastin.run("replay", "--simulate", lastin.workload(lockstep(2, 50, delays=[delay])))
    lastin.run("verify", "--repair")
    before = lastin.json("why", "step", 40)
    assert before[0]["cause"]["host"]
    for slot in range(copies):
        damage_hosts(lastin.folder / STORE / f"collector-{slot}" / "store.db")
    after = lastin.run("why", "step", 40, "--json", status=None)
    assert after.returncode == 3 or json_lines(after.stdout) == before
    assert lastin.run("verify", status=None).returncode == 1


def test_repair_goes_on_past_a_job_that_it_cannot_mend(lastin):
    launchers = start_job(lastin, "live", hosts=3, steps=1_000_000)
    wait_for_saved(lastin, 1)
    live = folder_of(lastin, "live")
    try:
        lost = record_job(lastin, "ended", hosts=3) / "collector-1.rows"
        lost.unlink()
        kill_for_good(collectors_of(live)[0])
        wait_for_saved(lastin, saved(lastin, "--run", "live") + 100, "--run", "live")
        repair = lastin.run("verify", "--repair", status=None)
        assert lost.exists(), repair.stderr
    finally:
        end_job(launchers, live)


def test_a_deleted_jobs_space_is_freed_while_the_viewer_runs(lastin):
    folder = record_job(lastin, "night", hosts=3)
    server, url = serve(lastin)

    def runs():
        with urllib.request.urlopen(url.partition("?")[0].rstrip("/") + "/api/runs") as reply:
            return json_lines(reply.read().decode())[0]["rows"]

    def held():
        names = []
        for link in Path(f"/proc/{server.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                names.append(os.readlink(link))
        return [name for name in names if name.startswith(f"{folder}/")]

    assert len(runs()) == 1
    lastin.run("delete", "--run", "night")
    assert runs() == []
    assert holds_soon(lambda: runs() == [] and not held()), held()


def test_a_jobs_collectors_do_not_take_the_users_key(lastin):
    launchers = start_job(lastin, "night", hosts=3, steps=1_000_000)
    wait_for_saved(lastin, 1)
    folder = folder_of(lastin, "night")
    try:
        words = collectors_of(folder)[0].info["cmdline"]
        theirs = ["--collectors", words[words.index("--collectors") + 1]]
        wait_until(lambda: "another key" in lastin.run(
            "runs", *theirs, "--key-file", "night.key", status=None).stderr)
    finally:
        end_job(launchers, folder)


def test_a_job_on_a_disk_with_no_room_at_all_can_be_deleted(lastin):
    disks = SmallDisks(lastin, ["full"])
    folder = record_job(lastin, "night", hosts=3)
    assert disks.spawn("cp", "-r", folder, "full").wait() == 0
    disks.leave_free("full", 0)
    disks.run("delete", "--run", "night", "--store", "full")
    assert disks.free_bytes("full") > 0


def test_deleting_a_job_on_a_full_disk_spares_a_backup_of_hard_links(lastin):
    disks = SmallDisks(lastin, ["full"])
    store = record_job(lastin, "night", hosts=3).parent
    copies = f'cp -r "{store}" full/store && cp -al full/store full/backup'
    assert disks.spawn("sh", "-c", copies).wait() == 0
    disks.leave_free("full", 0)
    deletion = disks.run("delete", "--run", "night", "--store", "full/store", status=None)
    assert [run["saved"] for run in disks.json("runs", "--store", "full/backup")] == [50]
    assert deletion.returncode != 0 and "hard link" in deletion.stderr


def test_a_store_that_is_nearly_full_is_named_at_the_start(lastin):
    disks = SmallDisks(lastin, ["small"])
    disks.leave_free("small", 64 << 10)
    job = disks.start("replay", lastin.workload(lockstep(2, 1_000_000)), "--store", "small")
    wait_until(lambda: select.select([job.stderr], [], [], 0)[0], what="a word")
    assert "KiB free" in job.stderr.readline()


def test_recover_does_not_confirm_the_one_copy_for_which_there_is_room(lastin):
    disks = SmallDisks(lastin, [STORE])
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    flags = ["-n", 2, "--key-file", lastin.key_file(), "--hosts", hosts]
    script = 'until [ -e go ]; do sleep 0.05; done; "$0" 500; exit 7'
    launchers = [disks.start("run", *flags, "--host-index", index, "--", "sh", "-c", script,
                             SAMPLE_NODE) for index in range(2)]
    wait_until(lambda: [row["state"] for row in disks.json("status", status=None)] == ["up"] * 3,
               60, "three collectors")
    disks.leave_free(STORE, 0)
    (lastin.folder / "go").touch()
    assert [launcher.wait(120) for launcher in launchers] == [7, 7]
    wait_until(lambda: not list(disks.path(STORE).glob("job-*/*.status")), what="their end")
    [before] = disks.json("runs")
    assert before["state"] == "failed"

    [file] = lastin.folder.glob("*.undelivered")
    disks.path(f"{STORE}/other").unlink()
    disks.leave_free(STORE, (file.stat().st_size + 4095) // 4096 * 4096)
    disks.run("recover", file, status=3)
    assert disks.json("runs")[0]["saved"] == before["saved"]
    disks.path(f"{STORE}/other").unlink()
    disks.run("recover", file)
    assert disks.json("runs")[0]["saved"] == 500

    # Now that they have been confirmed, one copy and no room for another is no longer `pending`.
    for addition in disks.path(STORE).glob("job-*/collector-[12].added-*"):
        addition.unlink()
    disks.leave_free(STORE, 0)
    disks.run("why", "step", 499, status=3)
    disks.path(f"{STORE}/other").unlink()
    assert disks.json("why", "step", 499)[0]["state"] == "saved"


def lone_collector_of(folder):
    """Of a job on two hosts."""
    def hosts_of_three():
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            hosts = {one: os.readlink(f"/proc/{one.pid}/ns/uts") for one in collectors_of(folder)
                     if one.parent().name() == "lastin-warden"}
            return len(hosts) == 3 and hosts

    hosts = wait_until(hosts_of_three, what="three collectors")
    [lone] = [one for one in hosts if list(hosts.values()).count(hosts[one]) == 1]
    return lone


def test_a_job_that_ends_well_with_a_file_is_incomplete_and_can_be_made_whole(lastin):
    launchers = start_job(lastin, "night", hosts=2, steps=3000)
    [folder] = wait_until(lambda: list(lastin.folder.glob(f"{STORE}/job-*")), what="its folder")
    kill_for_good(lone_collector_of(folder))
    wait_until(lambda: lastin.json("barriers", status=None), what="its barrier")
    follower = lastin.start("list", "step", "--follow", stdout=subprocess.DEVNULL)
    assert [launcher.wait(120) for launcher in launchers] == [0, 0]
    assert "silent" not in follower.communicate(timeout=20)[1] and follower.returncode == 0
    [run] = lastin.json("runs")
    assert run["state"] == "incomplete" and "exited" in run["note"], run

    wait_until(lambda: not collectors_of(folder), what="the collectors' end")
    lastin.run("recover", *lastin.folder.glob("*.undelivered"))
    lastin.run("verify", "--repair")
    addition = next(folder.glob("*.added-*"))
    damaged = bytearray(addition.read_bytes())
    damaged[30] ^= 1
    addition.write_bytes(damaged)
    lastin.run("verify", status=1)
    lastin.run("verify", "--repair")
    assert [(run["state"], run["saved"]) for run in lastin.json("runs")] == [("ended", 3000)]


def test_a_recovered_job_reads_the_same_without_any_one_addition(lastin):
    launchers = start_job(lastin, "night", hosts=2, steps=1_000_000)
    wait_for_saved(lastin, 1)
    folder = folder_of(lastin, "night")
    try:
        kill_for_good(lone_collector_of(folder))
        wait_until(lambda: any(row["pending"] > 100 for row in lastin.json("runs", status=None)))
        launchers[1].terminate()
        for launcher in launchers:
            launcher.wait(60)
        wait_until(lambda: not collectors_of(folder), what="the collectors' end")
    finally:
        for collector in collectors_of(folder):
            collector.kill()
    short = saved(lastin)
    lastin.run("recover", *lastin.folder.glob("*.undelivered"))
    before = lastin.json("list", "step")
    assert saved(lastin) > short + 100
    for number, addition in enumerate(sorted(folder.glob("*.added-*"))):
        store = shutil.copytree(folder.parent, lastin.folder / f"copy-{number}")
        (store / folder.name / addition.name).unlink()
        assert lastin.json("list", "step", "--store", store) == before, addition.name
