"""Helpers for tests that watch, pause or break a run while it goes on."""

import contextlib
import os
import subprocess

import psutil
from conftest import BUILD, LASTIN, free_ports, json_lines, wait_until

SAMPLE_NODE = BUILD / "bin" / "sample_node"
RETURN_NS = 3000  # What every ready time allows for its op to return, by docs/answers.md.
SANITIZED = bool(os.environ.get("LASTIN_SANITIZER"))
FOREVER = 10**9


def lockstep(nodes, steps, us=2000, **more):
    """A workload in which every node works and then meets the others at the barrier `step`."""
    work = {"name": "work", "us": us, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}
    return {"nodes": nodes, "steps": steps, "barriers": {"step": "all"}, "ops": [work], **more}


def check_totals(output, nodes, steps):
    """Every node of the sample program must have seen every other's numbers."""
    total = sum(range(nodes)) * steps + sum(range(steps)) * nodes
    rows = sorted(json_lines(output), key=lambda row: row["node"])
    assert rows == [{"node": node, "nodes": nodes, "total": total} for node in range(nodes)]


def family(launcher):
    return psutil.Process(launcher.pid).children(recursive=True)


def replay_node(launcher, node):
    def find():
        with contextlib.suppress(psutil.NoSuchProcess):  # Some children are short-lived.
            return [one for one in family(launcher) if one.name() == f"lastin-n{node}"]

    return wait_until(find, what=f"a process for node {node}")[0]


def is_gone(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    return True


def kill_all(processes):
    """Some die with their parents, and may be gone before their turn."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def saved(lastin, *store):
    """How many generations of the newest run are saved. Zero before there is one."""
    rows = json_lines(lastin.run("barriers", *store, "--json", status=None).stdout)
    return sum(row["saved"] for row in rows)


def wait_for_saved(lastin, count, *store):
    wait_until(lambda: saved(lastin, *store) >= count, 60, f"{count} saved generations")


def start_collectors(lastin, host="127.0.0.1"):
    """Starts three standing collectors, and returns the flags that name them."""
    addresses = [f"{host}:{port}" for port in free_ports(3)]
    flags = ["--collectors", ",".join(addresses), "--key-file", lastin.key_file()]
    for slot, address in enumerate(addresses):
        lastin.start("collector", "--data", f"collector{slot}", "--listen", address, *flags)
    wait_until(lambda: lastin.run("runs", *flags, status=None).returncode == 0, what="collectors")
    return flags


class Machine:
    """A network namespace, in which commands run as they do for the `lastin` fixture."""

    def __init__(self, lastin, address, beside=None):
        """A user namespace gives the rights to make it. Machines to be joined must share one."""
        self.address = address
        self._lastin = lastin
        hold = ["--net", "sh", "-c", "echo made; exec sleep 3600"]
        self.holder = (beside.spawn("unshare", *hold) if beside
                       else lastin.spawn("unshare", "--map-root-user", *hold))
        assert self.holder.stdout.readline(), self.holder.stderr.read()
        # Everyone is root in there, which Open MPI must be told is meant.
        self._enter = ["nsenter", "--target", str(self.holder.pid), "--net", "--user",
                       "--preserve-credentials", "env", "OMPI_ALLOW_RUN_AS_ROOT=1",
                       "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"]
        self.ip("link set lo up")

    def ip(self, words):
        return subprocess.check_output([*self._enter, "ip", *words.split()], text=True)

    def shell(self, script):
        return subprocess.check_output([*self._enter, "sh", "-ec", script], text=True)

    def spawn(self, *command, **options):
        return self._lastin.spawn(*self._enter, *command, **options)

    def start(self, *args, **options):
        return self.spawn(LASTIN, *args, **options)

    def __getattr__(self, name):
        method = getattr(type(self._lastin), name, None)
        return method.__get__(self) if method else getattr(self._lastin, name)


def two_machines(lastin):
    """Two namespaces joined by a cable, which is the device `cable` in both."""
    near = Machine(lastin, "10.9.0.1")
    far = Machine(lastin, "10.9.0.2", beside=near)
    near.ip(f"link add cable type veth peer name cable netns {far.holder.pid}")
    for machine in near, far:
        machine.ip(f"address add {machine.address}/24 dev cable")
        machine.ip("link set cable up")
    wait_until(lambda: all("state UP" in one.ip("link") for one in (near, far)), what="the link")
    return near, far


@contextlib.contextmanager
def outliving_its_script(lastin, launch, store, command, *flags):
    """Run `night`, whose launcher has ended and left the command running in the background."""
    script = 'setsid "$@" >/dev/null 2>&1 & while [ ! -e leave ]; do sleep 0.1; done'
    launcher = lastin.start(launch, "--run", "night", *store, *flags, "--", "sh", "-c", script, "-",
                            *command)
    wait_for_saved(lastin, 1, *store)
    job = family(launcher)
    try:
        (lastin.folder / "leave").touch()
        launcher.wait(60)
        yield
    finally:
        kill_all(job)
