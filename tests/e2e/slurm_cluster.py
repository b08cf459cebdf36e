"""Debian's Slurm on the hosts of site_hosts.py, with a user who is not root.

It needs root. The daemons, their state and the user exist only in the test's own namespaces and
folder, and the tasks are confined in cgroups below one that is made for the test.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import psutil
from conftest import wait_until
from live_run import is_gone
from site_hosts import Hosts

NODES = ["n1", "n2", "n3", "n4"]
CORES_A_NODE = 2
USER = 4321
HOME = "/home/scientist"
CGROUPS = Path("/sys/fs/cgroup")
CONTROLLERS = ("freezer", "cpuset")

CONFIGURATION = """
ClusterName=test
SlurmctldHost=login
AuthInfo=socket=/mnt/munge.socket
StateSaveLocation=/mnt/state
SlurmdSpoolDir=/tmp/spool
SlurmctldPidFile=/tmp/slurmctld.pid
SlurmdPidFile=/tmp/slurmd.pid
SlurmctldLogFile=/mnt/slurmctld.log
SlurmdLogFile=/mnt/%n.log
MailProg=/bin/true
ProctrackType=proctrack/cgroup
TaskPlugin=task/cgroup
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0
KillWait=5
PartitionName=all Nodes=ALL Default=YES
"""


class Slurm:
    def __init__(self, lastin):
        assert os.geteuid() == 0, "Slurm's daemons need root"
        assert all((CGROUPS / name / "tasks").exists() for name in CONTROLLERS), (
            "Slurm 22.05 can confine tasks without systemd only with version 1 of cgroups")
        self._lastin = lastin
        self._cgroups = [CGROUPS / name / f"lastin-test-{os.getpid()}" for name in CONTROLLERS]
        self.home = lastin.folder / "home"
        self.hosts = []

    def start(self):
        folder = self._lastin.folder
        self.home.mkdir()
        os.chown(self.home, USER, USER)
        self._configure(folder / "slurm")
        self.hosts = Hosts(self._lastin, [*NODES, "login"], as_root=True)
        *self.nodes, self.login = self.hosts
        for host in self.hosts:
            host.shell("mount --bind slurm /mnt; mount --bind /mnt /etc/slurm; "
                       "mount --bind /mnt/passwd /etc/passwd; mount --bind /mnt/group /etc/group; "
                       f"mount -t tmpfs own /home; mkdir {HOME}; mount --bind home {HOME}")
        self._daemon(self.login, "munged --foreground --force --key-file /mnt/munge.key "
                     "--socket /mnt/munge.socket --pid-file /tmp/munged.pid --seed-file /tmp/seed")
        wait_until((folder / "slurm" / "munge.socket").exists, what="munged")
        self._daemon(self.login, "slurmctld -D")
        for name, node in zip(NODES, self.nodes):
            self._confine(name, node)
            self._daemon(node, "slurmd -D")
        wait_until(lambda: self.run("sinfo -h -o %D,%T", status=None).stdout == "4,idle\n", 60,
                   "Slurm's nodes")

    def close(self):
        for host in self.hosts:
            if host.init.is_running():
                host.init.kill()
        for top in self._cgroups:
            remove = ["find", top, "-type", "d", "-delete"]
            wait_until(lambda: subprocess.run(remove, capture_output=True) and not top.exists(),
                       what="the cgroups' removal")

    def _configure(self, folder):
        (folder / "state").mkdir(parents=True)
        (folder / "munge.key").touch(0o600)
        (folder / "munge.key").write_bytes(os.urandom(128))
        (folder / "passwd").write_text(
            f"root:x:0:0::/root:/bin/sh\nscientist:x:{USER}:{USER}::{HOME}:/bin/sh\n")
        (folder / "group").write_text(f"root:x:0:\nscientist:x:{USER}:\n")
        (folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\nConstrainCores=yes\n")
        # Each node sees the whole machine, so it keeps back the cores of the nodes before it.
        (folder / "slurm.conf").write_text(CONFIGURATION + "".join(
            f"NodeName={name} CPUs={os.cpu_count()}"
            + (f" CpuSpecList=0-{number * CORES_A_NODE - 1}\n" if number else "\n")
            for number, name in enumerate(NODES)))

    def _confine(self, name, node):
        """The node sees cgroups of its own in place of the machine's."""
        for top in self._cgroups:
            if not top.exists():
                top.mkdir()
                (top / "cgroup.clone_children").write_text("1")
                if top.parent.name == "cpuset":
                    (top / "cpuset.mems").write_text((top.parent / "cpuset.mems").read_text())
                    (top / "cpuset.cpus").write_text(",".join(map(str, os.sched_getaffinity(0))))
            (top / name).mkdir()
        node.shell("mount -t tmpfs own /srv; " + "".join(
            f"mkdir /srv/{top.parent.name}; mount --bind {top / name} /srv/{top.parent.name}; "
            for top in self._cgroups) + f"mount --rbind /srv {CGROUPS}")

    def _daemon(self, host, command):
        """It gets a /tmp of the host's own, and ends with the host's first process."""
        host.spawn("unshare", "--mount", "sh", "-c",
                   f"cd /; mount -t tmpfs own /tmp; exec env -i PATH=$PATH {command}",
                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def run(self, command, status=0, timeout=180):
        """A shell command of the user's, on the login host."""
        process = self.login.spawn(
            "setpriv", "--reuid", USER, "--regid", USER, "--clear-groups", "env", "-i", "-C", HOME,
            f"HOME={HOME}", f"PATH={HOME}/lastin/bin:/usr/bin:/bin", "sh", "-c", command)
        out, err = process.communicate(timeout=timeout)
        assert status in (None, process.returncode), f"{command}: {process.returncode}\n{out}{err}"
        return subprocess.CompletedProcess(command, process.returncode, out, err)

    def administer(self, command):
        self.login.shell(command)

    def users_processes(self):
        found = []
        for node in self.nodes:
            with contextlib.suppress(psutil.NoSuchProcess):
                # slurmd leaves each step's daemon to the node's first process.
                found += [one for one in node.init.children(recursive=True)
                          if not is_gone(one) and one.uids().real == USER]
        return found

    def kill_the_users_processes(self):
        """All are stopped first, so that none can react to another's end."""
        processes = self.users_processes()
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
