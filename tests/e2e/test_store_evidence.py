"""What readers, writers and `delete` do where the store's first answer is not the whole truth."""

import copy
import os
import shutil
import signal
import sqlite3
import time

import psutil
import pytest
from bench.mpi.jobs import MPICH, OPENMPI
from conftest import BUILD, LASTIN, free_ports, json_lines, wait_until
from edge_jobs import agent_of, edges, rank_process  # noqa: F401
from live_run import (FOREVER, SAMPLE_NODE, family, is_gone, kill_all, lockstep,
                      outliving_its_script, saved, wait_for_saved)
from model_jobs import Cluster, model, processes_on  # noqa: F401
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from standing import RATE, Collectors, flip_bits, record, start_load
from whole_job import OtherMachine, suspended


def test_a_run_is_not_deleted_before_its_program_has_made_a_runtime(lastin):
    launcher = lastin.start("run", "-n", 1, "--run", "night", "--", "sh", "-c", "echo; sleep 600")
    launcher.stdout.readline()
    wait_until(lambda: lastin.json("runs", status=None), what="the run")
    assert "still recording" in lastin.refused("delete", "--run", "night")
    children = family(launcher)
    launcher.kill()
    wait_until(lambda: all(map(is_gone, children)))
    lastin.run("delete", "--run", "night")


def test_dead_collectors_hide_no_live_ones_from_a_list_in_another_order(lastin):
    collectors = Collectors(lastin, 6).start().ready()
    collectors.kill(5)
    flags = ["--collectors", ",".join(reversed(collectors.addresses)), *collectors.flags[2:]]
    workload = lastin.workload(lockstep(2, 5))
    for run in range(6):
        lastin.run("replay", workload, "--run", run, *flags)
    collectors.start(5).ready()
    assert [row["saved"] for row in lastin.json("runs", *collectors.flags)] == [5] * 6

    # Now each live one's place has a dead address. A writer of one log, which has no totals, asks
    # too few places to come upon two. Half of all logs have two live replicas.
    collectors.kill(3, 4, 5)

    def any_saves():
        loads = [start_load(lastin, *flags, "--barriers", 1, rate=100, seconds=0.1)
                 for _ in range(4)]
        outputs = [json_lines(load.communicate(timeout=120)[0]) for load in loads]
        return any(result["saved"] > 0 for output in outputs for result in output)

    assert any(any_saves() for _ in range(6))


def test_a_run_whose_records_all_wait_in_a_file_is_incomplete(lastin):
    collectors = Collectors(lastin).start().ready()
    # Only the launcher has the true list.
    nowhere = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    done = lastin.run("run", "-n", 1, *collectors.flags, "--", "env",
                      f"LASTIN_COLLECTORS={nowhere}", SAMPLE_NODE, 5)
    assert "lastin recover" in done.stderr
    assert [row["state"] for row in lastin.json("runs", *collectors.flags)] == ["incomplete"]
    assert lastin.json("why", "step", 3, *collectors.flags)[0]["state"] == "pending"
    [file] = lastin.folder.glob("*.undelivered")
    lastin.run("recover", file, *collectors.flags)
    [run] = lastin.json("runs", *collectors.flags)
    assert (run["state"], run["saved"]) == ("ended", 5)


def test_a_cut_off_job_with_a_shuffled_list_is_recovered_onto_three_hosts(lastin):
    hosts = [f"127.0.0.{1 + slot // 3}" for slot in range(9)]
    machines = {host: OtherMachine(lastin, f"host{host[-1]}") for host in set(hosts)}
    collectors = Collectors(lastin, places=[(machines[host], host) for host in hosts])
    collectors.start().ready()
    order = [0, 3, 6, 1, 4, 7, 2, 5, 8]
    flags = ["--collectors", ",".join(collectors.addresses[slot] for slot in order),
             *collectors.flags[2:]]
    nowhere = ",".join(f"{hosts[slot]}:{port}" for slot, port in zip(order, free_ports(9)))
    # A writer has left its file, and its launcher's note has reached nobody.
    jobs = [lastin.start("run", "-n", 1, "--run", run, "--collectors", nowhere, *flags[2:], "--",
                         SAMPLE_NODE, 5) for run in range(4)]
    assert [job.wait(60) for job in jobs] == [0] * 4
    for file in lastin.folder.glob("*.undelivered"):
        lastin.run("recover", file, *flags)
    collectors.whole_again()
    assert "share a host" not in lastin.run("verify", *collectors.flags).stderr
    assert [run["saved"] for run in lastin.json("runs", *collectors.flags)] == [5] * 4


def test_disks_that_take_seconds_for_one_row_are_waited_for(lastin):
    collectors = Collectors(lastin)
    for slot in collectors.slots:
        collectors.start_on_faulty_disk(slot)
    record(lastin, *collectors.ready().flags, generations=2000)
    collectors.kill(number=signal.SIGTERM)
    for slot in collectors.slots:
        collectors.start_on_faulty_disk(slot)
    collectors.ready().limit_disk(10)
    assert lastin.json("why", "step", 0, *collectors.flags)[0]["state"] == "saved"


def test_a_wrong_key_is_named_while_one_collector_is_down(lastin):
    collectors = Collectors(lastin).start(0, 1)
    wrong = [*collectors.flags[:3], lastin.key_file("wrong")]
    wait_until(lambda: lastin.run("runs", *wrong, status=None).returncode == 2)


def test_a_read_only_copy_of_a_crashed_store_opens_without_its_shm_files(lastin):
    load = start_load(lastin)
    wait_for_saved(lastin, RATE // 4)
    children = family(load)
    load.kill()
    wait_until(lambda: all(map(is_gone, children)))
    copy = lastin.folder / "copy"
    shutil.copytree(lastin.folder / "lastin-data", copy, ignore=shutil.ignore_patterns("*-shm"))
    for path in [copy, *copy.rglob("*")]:
        path.chmod(0o555 if path.is_dir() else 0o444)
    # Root may write anywhere until it gives that up.
    as_user = ["setpriv", "--bounding-set", "-dac_override"] if os.geteuid() == 0 else []
    words = ["list", "step", "--to", RATE // 4 - 1, "--json"]
    out, err = lastin.spawn(*as_user, LASTIN, *words, "--store", copy).communicate()
    assert not err and out == lastin.run(*words).stdout


def test_disks_that_were_never_made_put_nothing_in_doubt(lastin):
    lastin.run("run", "-n", 1, "--run", "unused", "--", "true")
    store = lastin.folder / "lastin-data"
    for slot in range(3):
        shutil.rmtree(store / f"collector-{slot}")
    one = Collectors(lastin)
    one.folder = lambda slot: store / f"collector-{slot}"
    next(line for line in one.start(0).processes[0].stderr if line.endswith(" ready\n"))
    one.kill(0, number=signal.SIGTERM)
    assert lastin.json("runs") == []


def test_idle_collectors_give_a_deleted_runs_space_back(lastin):
    collectors = Collectors(lastin).start().ready()
    record(lastin, *collectors.flags, generations=6000)

    def size():
        return sum(path.stat().st_size for path in collectors.folder(0).glob("store.db*"))

    before = size()
    lastin.run("delete", "--run", "load", *collectors.flags)
    wait_until(lambda: size() < before / 2, what="the files' shrinking")


def test_repair_waits_for_a_collector_that_is_catching_up(lastin):
    collectors = Collectors(lastin).start().ready()
    record(lastin, *collectors.flags, generations=6000)
    collectors.kill(1)
    collectors.wipe(1)
    log = collectors.start_on_faulty_disk(1, calls_a_second=80).processes[1].stderr
    next(line for line in log if "collector 2 of 3" in line)
    lastin.run("verify", "--repair", *collectors.flags)


def test_a_report_that_replaces_a_file_is_its_owners_alone(lastin):
    lastin.run("replay", lastin.workload(lockstep(2, 5)))
    report = lastin.folder / "report.html"
    report.touch()
    report.chmod(0o644)
    lastin.run("report", "--output", report)
    assert report.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("cut", [0, 1])
def test_the_barriers_of_a_host_that_is_cut_off_from_the_collectors_are_pending(lastin, cut):
    """Each host is the root of one barrier, and has a leftover folder that the other cannot see."""
    collectors = Collectors(lastin).start().ready()
    nowhere = ["--collectors", ",".join(f"127.0.0.1:{port}" for port in free_ports(3))]
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    names = ["ocean", "ice"]
    workload = lastin.workload({
        "nodes": 2, "steps": 5, "barriers": {name: name for name in names},
        "groups": {name: [node, node] for node, name in enumerate(names)},
        "ops": [{"name": name, "us": 100, "on": name, "arrive": name} for name in names]})
    jobs = []
    for index, name in enumerate(names):
        (lastin.folder / name).mkdir()
        store = nowhere + collectors.flags[2:] if index == cut else collectors.flags
        jobs.append(lastin.start("replay", workload, "--hosts", hosts, "--host-index", index,
                                 "--leftover-dir", name, *store))
    errors = [job.communicate(timeout=60)[1] for job in jobs]
    assert "lastin recover" in errors[cut], errors
    wait_until(lambda: lastin.json("runs", *collectors.flags)[0]["state"] == "incomplete")
    assert lastin.json("why", names[cut], 3, *collectors.flags)[0]["state"] == "pending"


@pytest.mark.parametrize("cut", ["0", "1", "01"])
def test_under_mpirun_too_the_barriers_of_roots_that_are_cut_off_are_pending(lastin, cut):
    """Each rank is the root of one barrier. The launcher cannot see the files that they leave."""
    store = Collectors(lastin).start().ready().flags
    nowhere = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    script = (f"case {cut} in *$PMI_RANK*) export LASTIN_COLLECTORS={nowhere};; esac; "
              'LASTIN_LEFTOVER_DIR=local exec "$0" 5 root 1 0')
    lastin.run("run", *store, "--", *mpirun(MPICH, 2, "sh", "-c", script, SAMPLE_NODE))
    files = list(lastin.folder.glob("local/*.undelivered"))
    assert len(files) == len(cut)
    assert [run["state"] for run in lastin.json("runs", *store)] == ["incomplete"]
    for root, barrier in enumerate(["step", "own"]):
        [answer] = lastin.json("why", barrier, 0, *store)
        assert answer.get("reason_code") == ("run_incomplete" if str(root) in cut else None)
    for file in files:
        lastin.run("recover", file, *store)
    assert [(run["state"], run["saved"]) for run in lastin.json("runs", *store)] == [("ended", 6)]


def test_a_failed_run_does_not_deny_a_barrier_that_a_cut_off_root_has_in_its_file(lastin):
    store = Collectors(lastin).start().ready().flags
    nowhere = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    script = f'LASTIN_COLLECTORS={nowhere} LASTIN_LEFTOVER_DIR=local "$0" 5; exit 7'
    lastin.run("run", "-n", 1, *store, "--", "sh", "-c", script, SAMPLE_NODE, status=7)
    assert "lastin recover" in lastin.refused("why", "step", 0, *store)
    lastin.run("recover", *lastin.folder.glob("local/*.undelivered"), *store)
    assert lastin.json("why", "step", 0, *store)[0]["state"] == "saved"


def test_a_replaced_collector_that_is_back_at_its_old_address_stands_aside(lastin):
    collectors = Collectors(lastin).start().ready()
    old = copy.copy(collectors)
    old.addresses, old.flags, old.processes = [*old.addresses], [*old.flags], {}
    old.folder = lambda slot: lastin.folder / "replaced"
    old.addresses[2] = f"127.0.0.1:{free_ports(1)[0]}"
    old.flags[1] = ",".join(old.addresses)
    old.start(2)

    def stands_aside():
        return [lastin.json("status", *one.flags, status=None)[2]["state"]
                for one in (old, collectors)] == ["catching_up", "up"]

    # Otherwise it and the true one outdo each other for ever, and each must catch up every time.
    wait_until(lambda: all(stands_aside() for _ in range(30)), 60, "the old one's standing aside")


def test_a_name_means_no_older_run_while_those_who_know_the_newest_are_away(lastin):
    collectors = Collectors(lastin, 16).start().ready()
    night = ["--run", "night", *collectors.flags]
    lastin.run("replay", lastin.workload(lockstep(2, 10, 1000)), "--simulate", *night)
    collectors.whole_again()
    older = lastin.json("why", "step", 5, *night)
    collectors.send(signal.SIGSTOP, *collectors.slots[2:])
    lastin.run("replay", lastin.workload(lockstep(2, 10, 9000)), *night)
    collectors.kill(0, 1)
    collectors.send(signal.SIGCONT, *collectors.slots[2:])
    done = lastin.run("why", "step", 5, *night, "--json", status=None)
    assert done.returncode == 3 or (done.returncode == 0 and json_lines(done.stdout) != older)


def test_a_run_that_still_saves_is_not_deleted_after_its_script_has_ended(lastin):
    store = Collectors(lastin).start().ready().flags
    with outliving_its_script(lastin, "run", store, mpirun(MPICH, 2, SAMPLE_NODE, FOREVER)):
        assert "still recording" in lastin.refused("delete", "--run", "night", *store)


def test_a_run_that_outlives_its_script_is_open_until_it_dies(lastin):
    store = Collectors(lastin).start().ready().flags
    with outliving_its_script(lastin, "run", store, mpirun(MPICH, 2, SAMPLE_NODE, FOREVER)):
        assert [run["state"] for run in lastin.json("runs", *store)] == ["open"]
    wait_until(lambda: lastin.json("runs", *store)[0]["state"] == "incomplete", 60, "its end")


def test_an_mpi_job_that_outlives_its_script_is_open(lastin, edges):  # noqa: F811
    store = Collectors(lastin).start().ready().flags
    with outliving_its_script(lastin, "mpi", store, mpirun(OPENMPI, 2, edges(), "hang")):
        assert [run["state"] for run in lastin.json("runs", *store)] == ["open"]
        assert "still recording" in lastin.refused("delete", "--run", "night", *store)


def test_a_job_whose_collectors_and_helpers_were_killed_is_not_deleted(lastin, model):  # noqa: F811
    hosts = Cluster(lastin, 1)
    [host] = hosts  # Only there can its processes be seen.
    job = hosts.start(model("gated_steps", "-DLIBRARY_SPINS"), "sum", flags=["--run", "night"])
    wait_for_saved(lastin, 60)
    helpers = [one for one in processes_on(host) if one.info["name"].startswith("lastin")]
    with suspended(helpers):
        kill_all(helpers)
    time.sleep(5)  # A collector's last status counts for 4 s.
    assert "still recording" in host.refused("delete", "--run", "night")
    assert host.json("runs")[0]["state"] in ("open", "silent")
    (lastin.folder / "go").touch()
    job.finish()


@pytest.mark.parametrize("count, new_keeper", [(1, False), (3, False), (1, True)])
def test_a_job_with_no_collectors_is_not_deleted_when_its_first_rank_leaves(
        lastin, edges, count, new_keeper):  # noqa: F811
    hosts = Cluster(lastin, count)
    host = hosts[0]
    hosts.start("--enable-recovery", edges(), "hang", ranks=[2] * count, flags=["--run", "night"])
    wait_for_saved(lastin, 20)

    def collectors():
        return [one for each in hosts for one in processes_on(each)
                if one.info["name"] in ("lastin", "lastin-warden")]

    wait_until(lambda: len(collectors()) == 6)  # Two of the three are enough to save.
    here, doomed = processes_on(host), collectors()
    with suspended(doomed):
        kill_all(doomed)
    if new_keeper:  # Which no collector is left to name.
        # The standby takes over. ThreadSanitizer would end the fork of an agent that did.
        old = [one for one in here if one.info["name"] in ("lastin-keeper", "lastin-agent")]
        assert len(old) == 2
        with suspended(old):
            kill_all(old)
        wait_until(lambda: any(one.info["name"] == "lastin-agent" and one not in old
                               for one in processes_on(host)), what="the new keeper's agent")
    kill_all(one for one in here if one.info["name"].startswith("edges")
             and one.environ()["OMPI_COMM_WORLD_RANK"] == "0")
    time.sleep(5)  # A collector's last status counts for 4 s.
    assert "still recording" in host.refused("delete", "--run", "night")


def test_a_job_with_no_launcher_is_not_deleted_while_it_has_no_agent(lastin, edges):  # noqa: F811
    store = Collectors(lastin).start().ready().flags
    job = lastin.spawn(*mpirun(
        OPENMPI, 2, "env", f"LD_PRELOAD={BUILD}/lib/liblastin-mpi.so", "LASTIN_RUN=night",
        f"LASTIN_COLLECTORS={store[1]}", f"LASTIN_KEY_FILE={store[3]}", edges(), "hang"))
    wait_for_saved(lastin, 20, *store)
    agent = agent_of(rank_process(job, 0))
    with suspended([agent.parent()]):
        agent.kill()
        time.sleep(13)  # Collectors give a run's writers 10 s to come back.
        assert lastin.json("runs", *store)[0]["state"] == "open"
        assert "still recording" in lastin.refused("delete", "--run", "night", *store)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert [(run["state"], run["saved"]) for run in lastin.json("runs", *store)] == [("ended", 40)]


def test_a_name_means_no_older_run_while_the_newest_has_a_bad_sector(lastin):
    for steps in 10, 20:
        hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
        flags = [lastin.workload(lockstep(2, steps)), "--run", "night", "--hosts", hosts,
                 "--key-file", lastin.key_file()]
        launchers = [lastin.start("replay", *flags, "--host-index", index) for index in range(2)]
        assert [launcher.wait(60) for launcher in launchers] == [0, 0]
    for file in lastin.folder.glob("*.undelivered"):
        lastin.run("recover", file)
    assert lastin.json("why", "step", 15, "--run", "night")[0]["state"] == "saved"
    older, newer = lastin.json("runs")
    file = lastin.folder / "lastin-data" / f"job-{newer['id']}" / "run"
    file.unlink()
    file.symlink_to("/proc/self/mem")  # Its first page gives EIO.
    lastin.run("why", "step", 15, "--run", "night", status=3)
    lastin.run("why", "step", 5, "--run", older["selector"])


def test_a_saved_step_is_not_pending_for_a_reader_who_cannot_write(lastin):
    lastin.run("replay", lastin.workload(lockstep(2, 5)))  # So that store.db opens without its log.
    # A checkpoint just before the kill would leave the log nothing to lose. A reader holds it off.
    database = lastin.folder / "lastin-data" / "collector-0" / "store.db"
    snapshot = sqlite3.connect(f"file:{database}?mode=ro", uri=True)
    snapshot.executescript("BEGIN; SELECT count(*) FROM sqlite_master")
    launcher = lastin.start("replay", lastin.workload(lockstep(2, FOREVER)))
    wait_for_saved(lastin, 20)
    job = family(launcher)
    [behind] = [one for one in job if any(word.endswith("collector-2") for word in one.cmdline())]
    behind.suspend()
    wait_for_saved(lastin, saved(lastin) + 200)
    kill_all([psutil.Process(launcher.pid), *job])
    wait_until(lambda: all(map(is_gone, job)))
    snapshot.close()
    reader = OtherMachine(lastin)
    reader.shell("mount --bind lastin-data lastin-data; mount -o remount,bind,ro lastin-data")
    steps = reader.json("list", "step", status=None)
    last = max(step["generation"] for step in steps if step["state"] == "saved")
    flip_bits(database.with_name("store.db-wal"), 1, seed=1, start=100, end=101)
    assert "verify --repair" in reader.run("why", "step", last, status=3).stderr
    _, killed = reader.json("runs", status=3)
    [barrier] = reader.json("barriers", status=3)
    assert killed["saved"] == barrier["saved"] <= last
    assert lastin.json("why", "step", last)[0]["state"] == "saved"
