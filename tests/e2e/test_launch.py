"""Starting and ending runs: `lastin run`, bad input, signals, mpirun and several hosts."""

import os
import resource
import signal
import socket

import pytest
from conftest import LASTIN, free_ports, json_lines, wait_until
from live_run import (FOREVER, SAMPLE_NODE, check_totals, family, is_gone, lockstep, replay_node,
                      saved, start_collectors, two_machines, wait_for_saved)

MPIRUNS = {
    "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe"],
    "mpich": ["mpirun.mpich"],
}


def test_run_exits_with_the_status_of_the_application(lastin):
    result = lastin.run("run", "-n", 4, "--", SAMPLE_NODE, 5, "status", 2, 42, status=42)
    check_totals(result.stdout, 4, 5)
    assert result.stderr == "lastin: node 2 exited with status 42\n"


def test_the_key_is_in_no_command_line_or_environment_and_nodes_stay_on_loopback(lastin):
    store = start_collectors(lastin)
    launcher = lastin.start("run", "-n", 3, *store, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 1, *store)
    key = store[-1].read_text()
    processes = family(launcher)
    for process in processes:
        assert key not in str(process.cmdline()) + str(process.environ())
    assert {one.laddr.ip for process in processes for one in process.connections()} == {"127.0.0.1"}


@pytest.mark.parametrize("args, words", [
    (["replay", "workload.json", "--tie-us", "-1"], ["--tie-us", "from 0"]),
    (["replay", "workload.json", "--fan-in", "2.5"], ["--fan-in", "whole"]),
    (["replay", "workload.json", "--profil", "off"], ["--profil", "replay --help"]),
    (["replay", "workload.json", "--collectors", "a:1,b:1,c:1"], ["--key-file"]),
    (["replay", "workload.json", "--truth", "workload.json"], ["overwrite"]),
    (["replay", "workload.json", "--truth", "no/where"], ["no/where", "--truth"]),
    (["replay", "workload.json", "--hosts", "a,b", "--host-index", 0], ["--collectors"]),
    (["replay", "workload.json", "--hosts", "a,b", "--host-index", 2], ["from 0 to 1"]),
    (["replay", "absent.json"], ["absent.json", "No such file"]),
    (["replay", "bad.json"], ["bad.json", "$.ops[0].on", "unknown group"]),
    (["run", "-n", 0, "--", "true"], ["--nodes"]),
    (["run", "-n", 2, "--", "./absent"], ["./absent", "not a program"]),
    (["why", "step", 0], ["lastin-data"]),
])
def test_bad_input_gets_one_line_and_makes_no_store(lastin, args, words):
    lastin.workload(lockstep(2, 5))
    bad_op = {"name": "a", "on": "x\n\x1b[2J\x9b"}
    lastin.workload({"nodes": 1, "steps": 1, "ops": [bad_op]}, "bad.json")
    line = lastin.refused(*args)
    assert all(word in line for word in words) and line.isprintable(), line
    assert not (lastin.folder / "lastin-data").exists()


def test_a_taken_port_is_named(lastin):
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("127.0.0.1", 0))
        port = taken.getsockname()[1]
        line = lastin.refused("replay", lastin.workload(lockstep(1, 5)), "--port", port)
    assert f":{port}: the port is taken; give another --port" in line


def test_a_low_limit_on_open_files_is_raised_or_named(lastin):
    def limit(soft, hard):
        return lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))

    workload = lastin.workload(lockstep(70, 2))
    assert "`ulimit -n 134`" in lastin.refused("replay", workload, preexec_fn=limit(64, 64))
    lastin.run("replay", workload, preexec_fn=limit(64, 134))


def test_runs_of_one_name_are_all_kept_and_the_name_means_the_newest(lastin):
    for steps in 5, 7:
        lastin.run("replay", lastin.workload(lockstep(2, steps)), "--run", "night")
    first, second = lastin.json("runs")
    assert [run["selector"] for run in (first, second)] == [
        f"night@{run['id']}" for run in (first, second)]
    assert [len(lastin.json("list", "step", "--run", name))
            for name in (first["selector"], second["selector"], "night")] == [5, 7, 7]
    for command in "run", "mpi":
        assert lastin.run(command, "--run", "night", "--", "echo", "ran").stdout == "ran\n"

    assert first["selector"] in lastin.refused("delete", "--run", "night")
    lastin.run("delete", "--run", second["selector"])
    assert [(run["selector"], run["saved"]) for run in lastin.json("runs")] == [("night", 5)]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("command", ["replay", "run"])
@pytest.mark.fault
def test_a_signal_leaves_no_process_and_a_readable_store(lastin, command, number):
    under_a_script = ["-n", 5, "--", "sh", "-c", '"$@"; exit', "sh", SAMPLE_NODE, FOREVER]
    args = [lastin.workload(lockstep(5, FOREVER))] if command == "replay" else under_a_script
    launcher = lastin.start(command, *args)
    wait_for_saved(lastin, 20)
    before = lastin.json("list", "step", "--to", 19)
    processes = family(launcher)
    assert len(processes) >= 5 + 3

    # As a terminal does it: to the launcher's whole group.
    os.killpg(launcher.pid, number)
    launcher.wait(30)
    if number == signal.SIGKILL:
        wait_until(lambda: all(map(is_gone, processes)), what="the end of all processes")
    else:
        assert launcher.returncode == 128 + number and all(map(is_gone, processes))
        assert "signal" in lastin.json("why", "step", FOREVER)[0]["reason"]
        assert lastin.json("list", "step", "--follow")[:20] == before
    assert lastin.json("list", "step", "--to", 19) == before


@pytest.fixture(params=MPIRUNS)
def mpirun(request):
    return MPIRUNS[request.param]


def test_a_program_finds_its_place_under_mpirun(lastin, mpirun):
    output, errors = lastin.spawn(*mpirun, "-n", 11, SAMPLE_NODE, 5).communicate(timeout=120)
    check_totals(output, 11, 5)
    assert errors.count("not recording") == 1 and os.listdir(lastin.folder) == []


def test_run_records_a_job_of_mpirun(lastin, mpirun):
    result = lastin.run("run", "--run", "job", "--", *mpirun, "-n", 4, SAMPLE_NODE, 5)
    check_totals(result.stdout, 4, 5)
    [run] = lastin.json("runs")
    assert (run["run"], run["nodes"], run["saved"], run["state"]) == ("job", 4, 5, "ended")
    assert os.listdir(lastin.folder) == ["lastin-data"]


def test_run_records_a_job_of_open_mpi_over_two_machines(lastin):
    near, far = two_machines(lastin)
    store = start_collectors(near, near.address)
    # In place of ssh. Like it, this passes on no variables. The far host's name maps to loopback.
    shell = lastin.folder / "remote-shell"
    shell.write_text(f"""#!/bin/sh
shift
exec env -i PATH="$PATH" HOME="$PWD" nsenter --target {far.holder.pid} --net \\
    unshare --uts sh -c "hostname localhost; $*"
""")
    shell.chmod(0o700)
    mpirun = [*MPIRUNS["openmpi"], "--mca", "plm_rsh_agent", shell]
    result = near.run("run", "--run", "wide", *store, "--", *mpirun,
                      "--host", f"{near.address}:2,{far.address}:3", SAMPLE_NODE, 5)
    check_totals(result.stdout, 5, 5)
    assert [(run["run"], run["saved"]) for run in near.json("runs", *store)] == [("wide", 5)]


def test_ranks_with_the_variables_of_srun_record_on_standing_collectors(lastin):
    store = start_collectors(lastin)
    job = {**os.environ, "SLURM_JOB_ID": "77", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "3",
           "SLURM_STEP_NUM_NODES": "1", "TMPDIR": str(lastin.folder),
           "LASTIN_COLLECTORS": store[1], "LASTIN_KEY_FILE": str(store[3])}
    ranks = [lastin.spawn(SAMPLE_NODE, 5, env={**job, "SLURM_PROCID": str(i)}) for i in (2, 1, 0)]
    check_totals("".join(rank.communicate(timeout=120)[0] for rank in ranks), 3, 5)
    assert saved(lastin, *store) == 5


def start_two_hosts(lastin, command, *args):
    store = start_collectors(lastin)
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    flags = [*store, "--hosts", hosts, "--host-index"]
    return store, [lastin.start(command, *flags, index, *args) for index in (0, 1)]


def test_two_launchers_make_one_run(lastin):
    workload = lockstep(5, 30, groups={"far": [2, 4]})
    workload["barriers"]["far"] = "far"
    workload["ops"].append({"name": "aside", "on": "far", "arrive": "far"})
    store, hosts = start_two_hosts(lastin, "replay", lastin.workload(workload), "--json")
    outputs = [host.communicate(timeout=120)[0] for host in hosts]
    assert [host.returncode for host in hosts] == [0, 0] and outputs[1] == ""
    assert json_lines(outputs[0])[0]["saved"] == 60
    assert [(run["nodes"], run["saved"]) for run in lastin.json("runs", *store)] == [(5, 60)]


def test_two_launchers_run_one_program(lastin):
    _, hosts = start_two_hosts(lastin, "run", "-n", 5, "--", SAMPLE_NODE, 5)
    check_totals("".join(host.communicate(timeout=120)[0] for host in hosts), 5, 5)


@pytest.mark.parametrize("victim", ["node", "launcher"])
@pytest.mark.fault
def test_a_death_on_one_host_reaches_the_other(lastin, victim):
    store, hosts = start_two_hosts(lastin, "replay", lastin.workload(lockstep(2, FOREVER)))
    wait_for_saved(lastin, 1, *store)
    (replay_node(hosts[1], 1) if victim == "node" else hosts[1]).kill()
    errors = hosts[0].communicate(timeout=30)[1]
    assert hosts[0].returncode == (137 if victim == "node" else 1)
    assert ("node 1 was killed by signal 9" if victim == "node" else "node 1 is gone") in errors


def test_a_program_started_by_hand_says_how_to_start_it(lastin):
    assert f"{LASTIN.name} run -n N" in lastin.spawn(SAMPLE_NODE, 1).communicate(timeout=30)[1]
