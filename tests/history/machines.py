"""Several machines on one: a network namespace for each, and the faults that they can suffer.

Use it only inside fresh user, network and mount namespaces. Readers run in the outer one.
"""

import contextlib
import itertools
import os
import random
import secrets
import shlex
import signal
import subprocess
import time
from pathlib import Path

from . import disks
from .events import LASTIN, load

DISK_FAULTS = {"empty": disks.empty, "old": disks.old, "flip": disks.flip,
               "power": disks.lose_unsynced, "kill": lambda data: None}
CALLS_A_SECOND = {"slow": 10, "frozen": 0}
DICE = random.Random(os.environ.get("LASTIN_SEED", "1"))
READERS = "10.9.0.1"
PORT = 7400


def shell(command, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


def ip_at_once(batches):
    """Runs each batch of `ip` commands behind its prefix. On a crowded machine a process can take
    a second to start, so none begins until all have."""
    processes = [subprocess.Popen([*prefix, "ip", "-batch", "-"], text=True, stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE) for prefix, _ in batches]

    def tell(process, commands):
        process.stdin.write(commands)
        process.stdin.flush()

    for process in processes:
        tell(process, "link show lo\n")
    for process in processes:
        process.stdout.readline()
    for process, (_, commands) in zip(processes, batches):
        tell(process, commands)
    for process in processes:
        process.communicate()
        assert process.returncode == 0, f"{process.args} failed"


class Machines:
    """`disk` is a library that stands between each collector and its files."""

    def __init__(self, log, scratch, collectors=3, apps=3, disk=None, disk_mib=128):
        self.log, self.scratch, self.disk = log, Path(scratch), disk
        self.hosts = [f"10.9.0.{10 + i}" for i in range(collectors)]
        self.apps = [f"10.9.0.{100 + i}" for i in range(apps)]
        self.addresses = [f"{host}:{PORT}" for host in self.hosts]
        (self.scratch / "key").write_text(secrets.token_hex(16))
        self.store = ["--collectors", ",".join(self.addresses), "--key-file", f"{scratch}/key"]
        self.on, self.device, self.holders, self.running = {READERS: []}, {READERS: "hub"}, [], {}
        shell(f"ip link set lo up; ip link add hub address 02:00:00:00:00:01 type bridge; "
              f"ip addr add {READERS}/24 dev hub; ip link set hub up")
        # MPI names its files after process ids, which each schedule's namespace has the same of.
        shell("mount -t tmpfs shared /dev/shm")
        os.environ["TMPDIR"] = "/dev/shm"
        for number, host in enumerate(self.hosts + self.apps):
            self.add_machine(f"wire{number}", host)
        for i in range(collectors):
            self.data(i).parent.mkdir()
            shell(f"mount -t tmpfs -o size={disk_mib}m disk {self.data(i).parent}")
            self.start(i)

    def add_machine(self, wire, host):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; read end"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        self.holders.append(holder)
        self.on[host], self.device[host] = ["nsenter", "--net", "-t", str(holder.pid)], "eth0"
        shell(f"ip link add {wire} type veth peer name eth0 netns {holder.pid}; "
              f"ip link set {wire} master hub up")
        shell(f"ip link set lo up; ip addr add {host}/24 dev eth0; ip link set eth0 up",
              self.on[host])

    def data(self, i):
        return self.scratch / f"disk{i}/data"

    def start(self, i):
        disk = disks.through(self.disk, self.data(i)) if self.disk else []
        with open(self.log.folder / f"collector{i}.log", "a") as output:
            self.running[i] = subprocess.Popen(
                [*self.on[self.hosts[i]], *disk, LASTIN, "collector",
                 "--data", self.data(i), "--listen", self.addresses[i], *self.store],
                stderr=output,
            )

    def mpi_hosts(self, ranks_each=2):
        """Open MPI's flags for the ranks on each application host, and the command that is on the
        first. Each host's name is its address."""
        def enter(host):
            return [*self.on[host], "unshare", "--uts", "sh", "-c",
                    f'hostname {host}; exec "$@"', "-"]

        remote = self.scratch / "remote-shell"
        remote.write_text("#!/bin/sh\nhost=$1\nshift\ncase $host in\n" + "".join(
            f'{host}) exec {shlex.join(enter(host))} sh -c "$*" ;;\n' for host in self.apps)
            + "esac\n")
        remote.chmod(0o700)
        flags = ["--mca", "plm_rsh_agent", str(remote), "--mca", "plm_rsh_no_tree_spawn", "1",
                 "--host", ",".join(f"{host}:{ranks_each}" for host in self.apps)]
        return flags, enter(self.apps[0])

    def stop(self):
        for i, process in self.running.items():
            process.terminate()
            status = process.wait()
            assert status == 0, f"collector {i} ended with status {status}"

    def lose(self, pairs):
        """Packets from the first host of each pair to the second vanish without an error, because
        they go to a hardware address of nobody's."""
        def apply(verb, rest=""):
            ip_at_once([(self.on[sender], "".join(
                f"neigh {verb} {b} dev {self.device[sender]} {rest}\n"
                for a, b in pairs if a == sender)) for sender in {a for a, _ in pairs}])

        apply("replace", "lladdr 02:00:00:00:00:ff nud permanent")
        return lambda: apply("del")

    def lose_datagrams(self, host):
        """Within the host too. MPI goes on, over shared memory, and so does TCP."""
        shell("ip rule add pref 2 lookup local; ip rule add pref 1 ipproto udp blackhole; "
              "ip rule del pref 0", self.on[host])
        return lambda: shell("ip rule add pref 0 lookup local; ip rule del pref 1; "
                             "ip rule del pref 2", self.on[host])

    def cut(self, kind, hosts):
        others = {"cut_peers": self.hosts, "cut_writers": self.apps,
                  "cut_apps": self.apps}.get(kind, list(self.on))
        others = [host for host in others if host not in hosts]
        outward = list(itertools.product(hosts, others)) if kind != "cut_in" else []
        inward = list(itertools.product(others, hosts)) if kind != "cut_out" else []
        return [self.lose(outward + inward)]

    def break_collectors(self, kind, *which):
        """Makes a fault, and returns the function that ends it."""
        undo, processes = [], [self.running[i] for i in which]
        with self.log.fault(kind, lambda: [step() for step in undo], collectors=which) as end:
            if kind.startswith("cut"):
                undo += self.cut(kind, [self.hosts[i] for i in which])
            elif kind == "full":
                undo += [disks.fill(self.data(i)).unlink for i in which]
            elif kind in CALLS_A_SECOND:
                undo += [disks.limit(self.data(i), CALLS_A_SECOND[kind]) for i in which]
            elif kind == "pause":
                undo += [freeze(process.pid) for process in processes]
            else:
                for process in processes:
                    process.kill()
                for i, process in zip(which, processes):
                    process.wait()
                    DISK_FAULTS[kind](self.data(i))
                    undo.append(lambda i=i: self.start(i))
        return end

    def remember_disk(self, i):
        with self.log.fault("snapshot", collectors=[i]) as end:
            thaw = freeze(self.running[i].pid)
            disks.remember(self.data(i))
            thaw()
        end()

    def break_nodes(self, kind, run, nodes, host=None, cut=None):
        """A `silence` is a pause, unless `cut` says how to cut the nodes' hosts off instead.
        Each host has two nodes. `host` is where an MPI job's datagrams are lost."""
        undo = []
        with self.log.fault(kind, lambda: [step() for step in undo], run=run, nodes=nodes,
                            cut=cut) as end:
            if cut or kind.startswith("cut"):
                undo += self.cut(cut or kind, [self.apps[node // 2] for node in nodes[::2]])
            elif kind.startswith("deaf"):
                undo.append(self.lose_datagrams(self.apps[host]))
            else:
                for node in nodes:
                    undo += break_node(self.log.folder, kind, run, node)
        return end


def freeze(pid):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.05)

    def thaw():
        with contextlib.suppress(ProcessLookupError):  # Its launcher may have ended it.
            os.kill(pid, signal.SIGCONT)

    return thaw


def shared_memory(pid):
    """The shared mappings of lastin's that a process has: their files' inodes and addresses."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/maps") as maps:
        return {line.split()[4]: [int(end, 16) for end in line.split()[0].split("-")]
                for line in maps if "memfd:lastin-" in line and " rw-s " in line}
    return {}


def agent_of(rank_pid):
    """It is no child of the rank's, but has its timeline. So has its keeper."""
    own = shared_memory(rank_pid).keys()
    return next(pid for pid in map(int, filter(str.isdigit, os.listdir("/proc")))
                if pid != rank_pid and own & shared_memory(pid).keys()
                and Path(f"/proc/{pid}/comm").read_text() == "lastin-agent\n")


def scribble(pid):
    """Does to a process's shared memory what a stray pointer of its own might."""
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for begin, end in shared_memory(pid).values():
            os.pwrite(memory.fileno(), DICE.randbytes(end - begin), begin)


def break_node(folder, kind, run, node):
    """Strikes a witness or rank on this machine, or its agent. Returns the undoing steps."""
    pid = next(load(folder, f"{run}.{node}.jsonl"))["pid"]
    if kind.endswith("_agent"):
        pid, kind = agent_of(pid), kind.removesuffix("_agent")
    if kind in ("pause", "silence", "freeze"):
        return [freeze(pid)]
    if kind == "kill":
        os.kill(pid, signal.SIGKILL)
    elif kind == "time_limit":
        with contextlib.suppress(ProcessLookupError, StopIteration):  # mpirun may be quicker.
            for each in agent_of(pid), pid:
                os.kill(each, signal.SIGTERM)
    elif kind == "scribble":
        scribble(pid)
    elif kind == "garble":  # The runtime's nodes must carry on through it.
        assert shared_memory(pid) or os.environ.get("LASTIN_TRANSPORT") == "udp"
        for _ in range(20):
            scribble(pid)
            time.sleep(0.05)
    else:
        (folder / f"{run}.{node}.throw").touch()
    return []
