"""Hosts with two networks and a firewall: --network, --ports, transmit stamps and the doctor."""

import os

import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import LASTIN, json_lines, wait_until
from live_run import SAMPLE_NODE, check_totals
from mpi_programs import build, sanitizer_options  # noqa: F401
from site_hosts import Hosts

OPEN = ["--network", "ib0", "--ports", "7400-7403"]


@pytest.fixture
def hosts(lastin):
    return Hosts(lastin, ["n1", "n2", "n3"])


def firewall(hosts, protocols=("udp",)):
    """Nothing gets through to n3, but for a few ports on ib0, and answers to its own calls."""
    for host in hosts[:2]:
        host.ip("rule add pref 1 ipproto tcp sport 7400-7460 lookup main")
        for protocol in protocols:
            host.ip(f"rule add pref 1 to 10.8.0.3 ipproto {protocol} dport 7400-7403 lookup main")
            for address in "10.8.0.3", "10.9.0.3":
                host.ip(f"rule add pref 2 to {address} ipproto {protocol} blackhole")


def doctor(hosts, library, *args, status=0):
    job = hosts.hub.spawn(*hosts.mpirun(library, 2), LASTIN, "doctor", *args)
    out, err = job.communicate(timeout=120)
    assert job.returncode == status, out + err
    return out


def test_a_cut_is_named_at_the_start_and_the_two_settings_avoid_it(hosts, build):  # noqa: F811
    firewall(hosts)
    job = ["--", *hosts.mpirun(OPENMPI, 1), build(OPENMPI, "edges.c"), "steps"]
    cut_off = hosts.hub.start("mpi", "--store", "cut", *job)
    # Open MPI's launcher may have warnings of its own.
    warning = next(line for line in cut_off.stderr if line.startswith("lastin:"))
    assert "cannot reach each other" in warning and "n2" not in warning
    assert "n1 (10.9.0.1:" in warning and "n3 (10.9.0.3:" in warning
    cut_off.terminate()

    hosts.hub.run("mpi", *OPEN, *job)
    assert [row["saved"] for row in hosts.hub.json("barriers") if row["barrier"] == "world"] == [20]


def test_hosts_named_as_loopback_pass_over_their_own_networks(hosts, build):  # noqa: F811
    """Debian names a host so. The networks that lead nowhere come first."""
    for number, (name, host) in enumerate(zip(hosts.names, hosts), 1):
        host.shell(f"""sed 's/^{host.address} /127.0.1.1 /' hosts > hosts-{name}
            mount --bind hosts-{name} /etc/hosts; ip link delete ib0; ip address flush dev eth0
            ip link add name docker0 up type bridge; ip address add 172.17.0.1/16 dev docker0
            ip link add name c0 up master docker0 type veth peer name c1; ip link set c1 up
            ip address add 10.244.{number}.1/24 dev c1
            ip link add name br0 index 999 up type bridge; ip link set eth0 master br0
            ip address add {host.address}/24 dev br0""")
    wait_until(lambda: all(host.ip("link").count("state UP") == 5 for host in hosts))
    launcher = ["br0" if word == "eth0" else word for word in hosts.mpirun(OPENMPI, 1)]
    hosts.hub.run("mpi", "--", *launcher, "--mca", "oob_tcp_if_include", "10.9.0.0/24",
                  build(OPENMPI, "edges.c"), "steps")
    assert [row["saved"] for row in hosts.hub.json("barriers") if row["barrier"] == "world"] == [20]


def test_the_runtime_takes_a_subnet_and_ports_from_variables(hosts, monkeypatch):
    firewall(hosts, ("udp", "tcp"))
    monkeypatch.setenv("LASTIN_NETWORK", "10.8.0.0/16")
    monkeypatch.setenv("LASTIN_PORTS", "7400-7403")
    done = hosts.hub.run("run", "--", *hosts.mpirun(MPICH, 2), SAMPLE_NODE, 5)
    check_totals(done.stdout, 6, 5)
    key = hosts.hub.key_file()
    launchers = [host.start("run", "-n", 6, "--hosts", "n1,n2,n3", "--host-index", index,
                            "--key-file", key, "--", SAMPLE_NODE, 5)
                 for index, host in enumerate(hosts)]
    check_totals("".join(one.communicate(timeout=120)[0] for one in launchers), 6, 5)
    assert [run["saved"] for run in hosts.hub.json("runs")] == [5, 5]


def test_the_doctor_on_healthy_hosts(lastin, hosts, build):  # noqa: F811
    before = os.listdir(lastin.folder)
    lines = doctor(hosts, OPENMPI, build(OPENMPI, "edges.c")).splitlines()
    assert lines[0].startswith("n1, n2, n3: MPI: Open MPI v") and "stamps: driver" in lines[0]
    assert "3 hosts share the folder and reach each other" in lines[2]
    assert "between hosts" in lines[3] and lines[4:] == ["Nothing needs to change."]
    assert os.listdir(lastin.folder) == before


def test_a_driver_without_stamps_still_gets_the_schedulers(hosts):
    firewall(hosts)
    found = json_lines(doctor(hosts, MPICH, "--json", *OPEN))
    assert [(one["host"], one["stamps"], one["udp"], one["problems"]) for one in found] == [
        (f"n{number}", "scheduler", f"10.8.0.{number}:7400", []) for number in (1, 2, 3)]
    assert all(one["error_ns"] > 0 for one in found)


def test_the_doctor_names_cuts_and_a_missing_network(lastin):
    hosts = Hosts(lastin, ["n1", "n2", "n3", "n4"])
    firewall(hosts, ("udp", "tcp"))
    hosts[3].ip("link delete ib0")
    report = doctor(hosts, MPICH, "--network", "ib0", status=1)
    for expected in ("Change on n1, n2: no UDP passes to and from n3;",
                     "Change on n1, n2: no TCP passes to n3;",
                     "Change on n3: no UDP passes to and from n1, n2;",
                     "Change on n4: host n4 has no address on ib0, and has eth0 (10.9.0.4);"):
        assert expected in report
    assert "between hosts" not in report


def test_the_doctor_alone(lastin):
    assert lastin.run("doctor").stdout.endswith("within a host.\nNothing needs to change.\n")
    problems = lastin.json("doctor", "--store", "/proc/store", "/bin/sh", status=1)[0]["problems"]
    assert len(problems) == 2 and "no MPI library" in problems[0] and "--store" in problems[1]
    assert "no range of ports" in lastin.refused("doctor", "--ports", "9-1")
    assert "no network" in lastin.refused("mpi", "--network", "10.1.0.7", "--", "true")


def test_the_doctor_names_an_address_limit_under_which_no_job_is_recorded(lastin):
    doctor = lastin.spawn("sh", "-c", 'ulimit -v 300000; exec "$0" doctor --json', LASTIN)
    [host] = json_lines(doctor.communicate(timeout=60)[0])
    assert any("ulimit -v" in problem for problem in host["problems"])


def test_the_doctor_tries_the_store_that_the_variable_names(lastin):
    store = lastin.key_file("file") / "store"
    lastin.run("doctor", "--store", store, status=1)
    [host] = lastin.json("doctor", status=None, env={**os.environ, "LASTIN_STORE": str(store)})
    assert any("cannot write" in problem for problem in host["problems"])
