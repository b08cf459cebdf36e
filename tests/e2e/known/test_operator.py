"""Open bugs of the store and of the operator's tools."""

import os
import subprocess

import psutil
from bench.mpi.jobs import MPICH, OPENMPI
from conftest import LASTIN, ROOT, free_ports, json_lines, wait_until
from edge_jobs import agent_of, edges, rank_process  # noqa: F401
from known_issues import CONTROL, known_issue, promised
from live_run import (FOREVER, SAMPLE_NODE, family, is_gone, kill_all, lockstep, saved,
                      wait_for_saved)
from mpi_programs import build, mpirun  # noqa: F401
from standing import Collectors, flip_bits
from whole_job import OtherMachine


@known_issue("read-outage-empties-the-store")
def test_saved_runs_outlast_a_spell_of_read_errors(lastin):
    library, outage = lastin.folder / "outage.so", lastin.folder / "outage"
    subprocess.run(["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", library,
                    ROOT / "tests/known_programs/mpi/read_outage.c"], check=True)
    for name in "monday", "tuesday":
        lastin.run("replay", lastin.workload(lockstep(3, 5000)), "--simulate", "--run", name)
    if not CONTROL:
        outage.touch()
    lastin.run("verify", "--repair", status=None,
               env={**os.environ, "LD_PRELOAD": str(library), "OUTAGE": str(outage)})
    lastin.run("verify", "--repair", status=None)
    runs = lastin.json("runs", status=None)
    with promised():
        assert [run["saved"] for run in runs] == [5000, 5000]


@known_issue("twin-addresses-misplace-copies")
def test_copies_are_on_three_machines_though_one_has_several_addresses(lastin):
    near, second, third = (OtherMachine(lastin, name) for name in ("near", "second", "third"))
    places = [(near, f"127.0.0.{1 if CONTROL else last}") for last in (1, 2, 3)]
    collectors = Collectors(lastin, places=[*places, (second, "127.0.0.4"), (third, "127.0.0.5")])
    collectors.start().ready()
    # By chance, three in ten are placed well.
    for _ in range(10):
        lastin.run("replay", lastin.workload(lockstep(2, 5)), *collectors.flags)
    collectors.whole_again()
    verified = lastin.run("verify", *collectors.flags)
    with promised():
        assert "share a host" not in verified.stderr


@known_issue("successor-moves-its-logs")
def test_an_agents_successor_saves_after_a_collector_was_replaced(lastin, edges):
    hosts = [f"127.0.0.{last}" for last in (1, 1, 1, 2, 3)]
    machines = {host: OtherMachine(lastin, f"host{host[-1]}") for host in set(hosts)}
    places = [(machines[host], host) for host in hosts]
    collectors = Collectors(lastin, places=places).start().ready()
    jobs = [lastin.start("mpi", "--run", run, *collectors.flags, "--",
                         *mpirun(OPENMPI, 2, edges(), "hang")) for run in "abc"]
    for run in "abc":
        wait_for_saved(lastin, 20, "--run", run, *collectors.flags)
    collectors.kill(1)
    collectors.wipe(1)
    places[1] = (OtherMachine(lastin), "127.0.0.4")
    collectors.addresses[1] = f"127.0.0.4:{free_ports(1)[0]}"
    collectors.flags[1] = ",".join(collectors.addresses)
    collectors.start(1)
    for slot in 0, 2, 3, 4:
        collectors.kill(slot)
        collectors.start(slot)
    collectors.ready()
    for job in [] if CONTROL else jobs:
        agent = agent_of(rank_process(job, 0))
        agent.kill()
        wait_until(lambda: is_gone(agent))
    (lastin.folder / "go").touch()
    assert [job.wait(60) for job in jobs] == [0] * 3
    with promised():
        assert not list(lastin.folder.glob("*.undelivered"))


@known_issue("unreadable-run-file-means-older-run")
def test_a_name_means_no_older_run_while_the_newest_has_a_bad_sector(lastin):
    for steps in 10, 20:
        hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
        flags = [lastin.workload(lockstep(2, steps)), "--run", "night", "--hosts", hosts,
                 "--key-file", lastin.key_file()]
        launchers = [lastin.start("replay", *flags, "--host-index", index) for index in range(2)]
        assert [launcher.wait(60) for launcher in launchers] == [0, 0]
    for file in lastin.folder.glob("*.undelivered"):
        lastin.run("recover", file)
    before = lastin.run("why", "step", 15, "--run", "night").stdout
    if not CONTROL:
        file = lastin.folder / "lastin-data" / f"job-{lastin.json('runs')[-1]['id']}" / "run"
        file.unlink()
        file.symlink_to("/proc/self/mem")  # Its first page gives EIO.
    after = lastin.run("why", "step", 15, "--run", "night", status=None)
    with promised():
        assert after.returncode == 3 or after.stdout == before


@known_issue("delete-takes-a-job-that-outlives-its-script")
def test_a_job_that_still_saves_is_not_deleted_after_its_script_has_ended(lastin):
    store = Collectors(lastin).start().ready().flags
    script = 'setsid "$@" >/dev/null 2>&1 & while [ ! -e go ]; do sleep 0.1; done'
    launcher = lastin.start("run", "--run", "night", *store, "--", "sh", "-c", script, "-",
                            *mpirun(MPICH, 2, SAMPLE_NODE, FOREVER))
    wait_for_saved(lastin, 1, *store)
    job = family(launcher)
    try:
        if not CONTROL:
            (lastin.folder / "go").touch()
            launcher.wait(60)
        wait_for_saved(lastin, saved(lastin, *store) + 1, *store)
        deleted = lastin.run("delete", "--run", "night", *store, status=None)
    finally:
        kill_all(job)
    with promised():
        assert deleted.returncode != 0


@known_issue("old-disk-makes-saved-steps-pending")
def test_a_saved_step_is_not_pending_for_a_reader_who_cannot_write(lastin):
    lastin.run("replay", lastin.workload(lockstep(2, 5)))  # So that store.db opens without its log.
    launcher = lastin.start("replay", lastin.workload(lockstep(2, FOREVER)))
    wait_for_saved(lastin, 20)
    job = family(launcher)
    [behind] = [one for one in job if any(word.endswith("collector-2") for word in one.cmdline())]
    behind.suspend()
    wait_for_saved(lastin, saved(lastin) + 200)
    kill_all([psutil.Process(launcher.pid), *job])
    wait_until(lambda: all(map(is_gone, job)))
    reader = OtherMachine(lastin)
    reader.shell("mount --bind lastin-data lastin-data; mount -o remount,bind,ro lastin-data")
    steps = reader.json("list", "step", status=None)
    last = max(step["generation"] for step in steps if step["state"] == "saved")
    log = lastin.folder / "lastin-data" / f"collector-{2 if CONTROL else 0}" / "store.db-wal"
    flip_bits(log, 1, seed=1, start=100, end=101)
    after = reader.json("why", "step", last, status=None)
    with promised():
        assert "pending" not in [step["state"] for step in after]


@known_issue("doctor-misses-limits")
def test_the_doctor_names_an_address_limit_under_which_no_job_is_recorded(lastin):
    limit = "-f 1000" if CONTROL else "-v 300000"
    doctor = lastin.spawn("sh", "-c", f'ulimit {limit}; exec "$0" doctor --json', LASTIN)
    [host] = json_lines(doctor.communicate(timeout=60)[0])
    with promised():
        assert any("ulimit" in problem for problem in host["problems"])
