"""Jobs of the small models in tests/known_programs/."""

import contextlib
import functools
import os
import shutil
import subprocess

import psutil
import pytest

from bench.mpi.jobs import OPENMPI
from conftest import BUILD, ROOT, json_lines, wait_until
from known_issues import CONTROL
from mpi_programs import mpirun
from site_hosts import Hosts

MODELS = ROOT / "tests" / "known_programs" / "mpi"
# Like a step of Slurm's, this takes all that the command has started along when it ends.
AS_A_STEP = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"]
YIELDING = ["--mca", "mpi_yield_when_idle", 1]


def compile_model(folder, name, *flags, library=OPENMPI):
    return library.build(MODELS / f"{name}.c", folder, "-O0", "-rdynamic", f"-DCONTROL={CONTROL}",
                         *flags)


@pytest.fixture(scope="session")
def model(tmp_path_factory):
    return functools.cache(functools.partial(compile_model, tmp_path_factory.mktemp("models")))


@pytest.fixture(autouse=True)
def own_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def runtime_model(name):
    return BUILD / "bin" / name


def coupled(lastin, model, *flags):
    """The two programs of ocean_and_air.c, under the names that their components get."""
    return [shutil.copy(model("ocean_and_air", f"-DOCEAN={ocean}", *flags), lastin.folder / name)
            for name, ocean in (("ocn", 1), ("atm", 0))]


def line_of(name, mark):
    lines = (MODELS / f"{name}.c").read_text().splitlines()
    return next(number for number, line in enumerate(lines, 1) if mark in line)


def record(lastin, ranks, *command, run="a", flags=()):
    """Returns the numbers that the model printed."""
    done = lastin.run("mpi", "--run", run, *flags, "--", *mpirun(OPENMPI, ranks, *command))
    return [float(word) for word in done.stdout.split()]


def steps(lastin, *flags):
    return {row["generation"]: row for row in lastin.json("list", "step", *flags)
            if row["state"] == "saved"}


def charged(rows, field="lost_ns", **wanted):
    """The sum of a field over the rows that have those values."""
    return sum(row.get(field) or 0 for row in rows
               if all(row.get(key) == value for key, value in wanted.items()))


def hang(machine):
    rows = json_lines(machine.run("status", "--json", status=None).stdout)
    return next((row for row in rows if row["kind"] == "hang"), None)


def ring(lastin, ranks, *command):
    """A job on this machine, whose ranks leave their cores to others while they wait."""
    return Job(lastin, [*OPENMPI.launcher(), *YIELDING, "-n", ranks, *command])


class Job:
    """A job that goes on while the test does things to it."""

    def __init__(self, machine, command, flags=()):
        self._machine = machine
        self._log = machine.folder / "job.log"
        with self._log.open("w") as log:
            self.process = machine.start("mpi", *flags, "--", *command, stdout=log,
                                         stderr=subprocess.STDOUT)

    def lines(self):
        return self._log.read_text().splitlines()

    def says(self, line):
        wait_until(lambda: line in self.lines(), 150, f"the model's line {line!r}")

    def finish(self):
        assert self.process.wait(200) == 0, self.lines()[-20:]

    def terminate(self):
        self.process.terminate()
        self.process.wait(60)

    def has_run(self):
        wait_until(lambda: self._machine.run("runs", "--json", status=None).stdout, 60, "the run")

    def watch(self, *flags):
        """Starts `lastin watch`, and returns a function that gives its events so far."""
        self.has_run()
        path = self._machine.folder / "events"
        with path.open("w") as events:
            self._machine.start("watch", "--json", *flags, stdout=events)
        return lambda: json_lines(path.read_text().rpartition("\n")[0])


class Cluster(Hosts):
    def __init__(self, lastin, count):
        super().__init__(lastin, [f"n{number + 1}" for number in range(count)])

    def start(self, *command, ranks=None, flags=()):
        """`ranks` gives each host's count."""
        ranks = ranks or [1] * len(self)
        launcher = self.mpirun(OPENMPI, 1)
        launcher[launcher.index("--host") + 1] = ",".join(
            f"{name}:{count}" for name, count in zip(self.names, ranks))
        launcher[-1] = sum(ranks)
        return Job(self.hub, [*launcher, *command], flags)


def processes_on(host):
    """Those that came by nsenter are no descendants of its first process."""
    def network(process):
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{process.pid}/ns/net")

    own = network(host.init)
    assert own
    return [one for one in psutil.process_iter(["name"]) if network(one) == own]


def kill_step(host, program):
    """One that was started AS_A_STEP. Its agent does not get to see the rank's end."""
    named = {one.info["name"]: one for one in processes_on(host)}
    named["lastin-agent"].suspend()
    named[program.name].parent().kill()


def drop(host, rule):
    """The host silently drops the incoming packets that fit, until the result is called."""
    host.shell("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; "
               f"add rule ip t c {rule} drop'")
    return lambda: host.shell("nft delete table ip t")


def throttle(host, rate="100mbit"):
    host.shell(f"tc qdisc add dev eth0 root tbf rate {rate} burst 16kb latency 200ms")
    return lambda: host.shell("tc qdisc del dev eth0 root")
