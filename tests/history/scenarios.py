"""Fault schedules for one machine. `python3 -m tests.history.scenarios NAME FOLDER [--long]`
records one of them into FOLDER, for check.py to judge."""

import argparse
import os
import subprocess
import sys
import tempfile
import threading
import time

from . import recorders, solvers
from .events import Log, now
from .folder import Folder
from .history import STATUS_DUE_NS
from .machines import Machines
from .readers import Readers

NODE_PORT = 7500
GUEST_PORT = 7600
# Deadlines are this much longer, so an outage must be too if it is to outlast one.
SLOWNESS = 3 if os.environ.get("LASTIN_SANITIZER") else 1


class Stage:
    """Machines, readers, and the runs that a schedule starts."""

    def __init__(self, log, scratch, long, site=Machines, **machines):
        self.log, self.long = log, long
        self.site = site(log, scratch, **machines)
        self.barriers, self.unread, self.launchers, self.readers = [], [], {}, None
        if site is Machines:
            recorders.await_whole(log, self.site.store)

    def spawn(self, recorder, run, barriers, *arguments, **options):
        thread = threading.Thread(
            target=recorder, args=(self.log, self.site.store, run, *arguments), kwargs=options,
            daemon=True,
        )
        thread.start()
        self.launchers.setdefault(run, []).append(thread)
        self.read(run, barriers)

    def read(self, run, barriers):
        self.barriers += [(run, name) for name in barriers if (run, name) not in self.barriers]
        self.readers = self.readers or Readers(self.log, self.site.store, self.barriers)

    def start(self, run, timeout_s=120, guest=False, **options):
        """A witness with two nodes a host. Node 0 is the root, 2 a combiner and the last a leaf."""
        count = 2 * len(self.site.apps)
        for index, host in enumerate(self.site.apps):
            flags = ["--hosts", ",".join(self.site.apps), "--host-index", index, "--fan-in", 2,
                     "--node-timeout", timeout_s,
                     "--port", NODE_PORT + 10 * (len(self.launchers) - (index > 0))]
            options |= {"flags": flags, "host": index, "prefix": self.site.on[host]}
            if guest:
                self.spawn(recorders.guest, run, ["step"], count, self.site.apps,
                           GUEST_PORT + 10 * (len(self.launchers) - (index > 0)), **options)
            else:
                self.spawn(recorders.witness, run, ["side1", "step"], count, **options)
        self.await_steps(run, count - 1)

    def lose_hosts(self, run, hosts, cut, guest):
        """A whole run, in which hosts are cut off together for longer than the timeout."""
        self.start(run, timeout_s=3, guest=guest, options=["--patience", 4] * guest)
        lost = [2 * host + place for host in hosts for place in (0, 1)]
        back = self.site.break_nodes("silence", run, lost, cut=cut)
        time.sleep(5)
        back()
        self.end(run)

    def solve(self, run, library="openmpi", spread=False, **options):
        """The MPI solver, on the first host or `spread` over all with two ranks on each. With
        --long, on one host, it makes 30,000 allreduces a second."""
        ranks, hosts, on_host = 4 if self.long else 3, [], self.site.on[self.site.apps[0]]
        if spread:
            ranks, (hosts, on_host) = 2 * len(self.site.apps), self.site.mpi_hosts()
        if not (self.log.folder / f"solver-{library}").exists():
            solvers.prepare(self.log, library, ranks, on_host, hosts)
        self.spawn(solvers.solver, run, solvers.BARRIERS, library, ranks,
                   14 if self.long and not spread else 400, prefix=on_host, hosts=hosts, **options)
        self.await_steps(run, ranks - 1, lines=1)

    def await_solver(self, run):
        """Until it has gone on, which after a cut is up to TCP."""
        begun, deadline = solvers.steps_begun(self.log, run), time.monotonic() + 60
        while solvers.steps_begun(self.log, run) < begun + 100:
            assert time.monotonic() < deadline, f"{run} does not go on"
            time.sleep(0.1)

    def await_steps(self, run, node, lines=10):
        path, deadline = self.log.folder / f"{run}.{node}.jsonl", time.monotonic() + 60
        while not path.exists() or path.read_text().count("\n") < lines:
            assert time.monotonic() < deadline, f"{run} did not start"
            time.sleep(0.1)
        time.sleep(1.5 if node else 0)

    def hold(self, seconds):
        """For that long, and until a `status` that must know of the fault has answered. It is not
        for a cut of TCP connections, where a little longer can double the outage."""
        due = now() + STATUS_DUE_NS * SLOWNESS - self.log.stalled_ns
        time.sleep(seconds)
        deadline = time.monotonic() + 30
        while self.readers.last_asked.get("status", 0) < due + self.log.stalled_ns:
            assert time.monotonic() < deadline, "status does not answer"
            time.sleep(0.05)

    def release(self, back, run, seconds):
        """Ends a fault, and lets the run go on. After a cut that is up to TCP, which doubles its
        waits, and the next fault must not begin while this one still holds."""
        lines = (self.log.folder / f"{run}.0.jsonl").read_text().count("\n")
        back()
        time.sleep(seconds)
        self.await_steps(run, 0, lines + 10)

    def end(self, *runs):
        for run in runs:
            (self.log.folder / f"{run}.stop").touch()
        for thread in [thread for run in runs for thread in self.launchers[run]]:
            thread.join(60)
            assert not thread.is_alive(), "a run hangs"

    def suffer(self, kind, *which, seconds=2.5, meanwhile=lambda: None):
        end = self.site.break_collectors(kind, *which)
        meanwhile()
        time.sleep(seconds * (2 if self.long else 1))
        end()
        self.settle(4 if kind in ("pause", "slow", "frozen") or kind.startswith("cut") else 1)

    def settle(self, seconds):
        due = time.monotonic() + seconds + 0.2
        recorders.await_whole(self.log, self.site.store)
        time.sleep(max(0, due - time.monotonic()))

    def finish(self):
        self.end(*self.launchers)
        recorders.recover(self.log, self.site.store)
        time.sleep(1)
        self.readers.stop()
        recorders.audit(self.log, self.site.store, self.barriers + self.unread)
        self.site.stop()


def workload(steps):
    return {
        "nodes": 4, "steps": steps, "barriers": {"step": "all"},
        "ops": [{"name": "work", "us": 20000, "arrive": "step",
                 "after": [{"barrier": "step", "lag": 1}]}],
        "delays": [{"op": "work", "node": n % 4, "step": n, "us": 60000}
                   for n in range(0, steps, 7)],
    }


def crashes(stage):
    """Each fault is the second crash for the one before it."""
    # Readers copy what they find on one disk, which would hide a collector that never catches up.
    recorders.replay(stage.log, stage.site.store, "unread", workload(20))
    stage.unread.append(("unread", "step"))
    made = stage.log.command("aside", ["replay", stage.log.folder / "unread.json",
                                       "--run", "doomed", *stage.site.store])
    assert made["status"] == 0, made
    stage.spawn(recorders.replay, "replayed", ["step"], workload(300))
    stage.start("night", buffer=200)
    stage.site.remember_disk(2)
    nodes = [(host, NODE_PORT + 10) for host in stage.site.apps]
    recorders.stranger(stage.log, stage.site.addresses, "night", nodes)
    stage.settle(1)
    # One collector misses the deletion, and later the old disk brings the run back to another.
    recorders.delete(stage.log, stage.site.store, "night", recording=True)
    stage.suffer("kill", 0,
                 meanwhile=lambda: recorders.delete(stage.log, stage.site.store, "doomed"))
    for turn, kind in enumerate(["empty", "old", "flip", "full", "empty"], 1):
        stage.suffer(kind, turn % 3)


def cuts(stage):
    stage.start("night", buffer=200)
    kinds = ["pause", "cut_in", "cut_out"] + ["cut", "cut_peers", "cut_writers"] * stage.long
    for turn, kind in enumerate(kinds):
        stage.suffer(kind, turn % 3, seconds=3.5)


def sick_disks(stage):
    """The full disk comes first, while the collector's files still grow."""
    def await_refusal():
        deadline = time.monotonic() + 30
        while '"failing"' not in stage.log.command(
                "status", ["status", *stage.site.store, "--json"])["out"]:
            assert time.monotonic() < deadline, "status does not show the full disk"
            time.sleep(0.2)

    stage.start("night", buffer=200)
    stage.suffer("full", 2, meanwhile=await_refusal)
    for slot, kind in enumerate(["slow", "frozen"]):
        stage.suffer(kind, slot, seconds=2 + 1.5 * SLOWNESS)


def repairs(stage):
    """A --store folder is damaged, and launchers are killed while they repair it."""
    # Each run is a small part of a file, so most entries outlive the damage.
    for number in range(12):
        recorders.replay(stage.log, stage.site.store, f"run{number}", workload(600), simulate=True)
    for number in range(12):
        stage.read(f"run{number}", ["step"])
    # A launcher stops its collectors once two have everything.
    repair = ["verify", "--repair", *stage.site.store, "--json"]
    stage.log.command("verify", repair)
    recorders.audit(stage.log, stage.site.store, stage.barriers)
    mended = stage.site.ruin(3)
    for sign, alone in (("draft.db", False), ("repaired.db", False), ("damaged.db", True)):
        assert stage.site.kill_a_launcher(sign, alone), f"no repair got as far as {sign}"
        time.sleep(1)
    stage.log.command("verify", repair)
    mended()


def blackouts(stage):
    stage.start("night")
    stage.suffer("power", 0, 1, 2, seconds=1)
    stage.suffer("kill", 0, 1, seconds=2)
    # The last records are on 0 and 1 alone. Then 0 loses them, and 1 is away when 0 and 2 return.
    site = stage.site
    back_2 = site.break_collectors("kill", 2)
    time.sleep(2)
    back_1, back_0 = site.break_collectors("power", 1), site.break_collectors("empty", 0)
    back_0(), back_2()
    time.sleep(3)
    back_1()
    stage.settle(1)
    stage.end("night")
    stage.suffer("power", 0, 1, 2, seconds=0.5)


def outages(stage):
    back = stage.site.break_collectors("kill", 0, 1, 2)
    stage.start("night", buffer=100, status=7)
    time.sleep(2)
    back()
    stage.settle(3)
    for kind in ["pause"] + ["cut", "cut_writers"] * stage.long:
        stage.suffer(kind, 0, 1, 2, seconds=4)
        time.sleep(2)
    # Once a rank has exited with an error, mpirun soon kills the rest and lingers. So only the job
    # that ends with 0 shows that every node returns, and in time.
    for run, status, others in (("ranked", 7, ["night"]), ("sound", 0, [])):
        stage.spawn(recorders.witness, run, ["side1", "step"], 3, status=status,
                    launcher=solvers.launcher("openmpi"),
                    prefix=[*stage.site.on[stage.site.apps[0]], *solvers.ENVIRONMENT])
        stage.await_steps(run, 2)
        back = stage.site.break_collectors("cut", 0, 1, 2)
        time.sleep(3)
        stage.end(*others, run)
        back()
        stage.settle(1)


def nodes(stage):
    stage.start("night")
    stage.site.break_nodes("garble", "night", [1, 2])()
    for kind, which, host in [("pause", [5], 2), ("pause", [2], 1), ("pause", [0], 0),
                              ("cut", [2, 3], 1)] + [("cut_out", [4, 5], 2), ("cut_in", [4, 5], 2),
                                                     ("cut", [0, 1], 0)] * stage.long:
        back = stage.site.break_nodes(kind, "night", which, host)
        stage.hold(30 if stage.long and kind == "cut" else 3 * SLOWNESS)
        back()
        time.sleep(4 if kind.startswith("cut") else 1)
    for run, kind, node in [("night", "kill", 5), ("rootless", "kill", 0), ("thrown", "throw", 3)]:
        if run != "night":
            stage.start(run)
        stage.site.break_nodes(kind, run, [node])()
        time.sleep(1)
        stage.end(run)
    if stage.long:
        # It comes back after it has been given up, and must change nothing.
        stage.start("silent", timeout_s=3)
        back = stage.site.break_nodes("silence", "silent", [3])
        time.sleep(4)
        back()
        stage.end("silent")
    time.sleep(3)


def c_api(stage):
    """Another runtime, with a tree and connections of its own."""
    stage.start("night", guest=True)
    stage.suffer("empty", 0)
    for kind, which, host in [("pause", [5], 2), ("pause", [2], 1), ("cut", [2, 3], 1),
                              ("cut", [4, 5], 2)]:
        back = stage.site.break_nodes(kind, "night", which, host)
        wait = stage.hold if kind == "pause" else time.sleep
        wait(3 * SLOWNESS)
        stage.release(back, "night", 5 if kind == "cut" else 1)
    back = stage.site.break_collectors("pause", 0, 1, 2)
    time.sleep(3)
    stage.end("night")
    back()
    stage.settle(4)
    stage.start("killed", guest=True)
    stage.site.break_nodes("kill", "killed", [5])()
    time.sleep(1)
    stage.end("killed")
    time.sleep(3)


def five_hosts(stage):
    """Host 1 is between the root's and others, in both runtimes' trees. Host 4 is a leaf."""
    for run, guest in (("own", False), ("guest", True)):
        stage.start(run, guest=guest)
        for kind, host, seconds in [("cut", 1, 1.5), ("cut_in", 1, 4), ("cut_in", 4, 4)] + [
                ("cut", 1, 2.5), ("cut", 1, 4), ("cut", 4, 1.5), ("cut_out", 1, 4)] * stage.long:
            back = stage.site.break_nodes(kind, run, [2 * host, 2 * host + 1], host)
            wait = stage.hold if seconds > 2 and not guest else time.sleep
            wait(seconds * SLOWNESS)
            if guest:
                stage.release(back, run, 5)
            else:  # lastin's own runtime must be back by then.
                back()
                time.sleep(5)
        stage.end(run)
        stage.lose_hosts(f"{run}-deaf", [1], "cut_in", guest)
    time.sleep(3)


def lost_root(stage):
    """The root's host is cut off for longer than the timeout, and back in time to write."""
    for run, guest, cut in (("deaf", False, "cut_in"), ("cut", False, "cut"),
                            ("apart", False, "cut_apps"), ("guest-deaf", True, "cut_in")):
        stage.lose_hosts(run, [0], cut, guest)
    time.sleep(3)


def splits(stage):
    """Cuts that leave each side with reason to think that the other has died."""
    stage.start("night")
    for lost in [0, 1], [2, 3, 6, 7]:
        back = stage.site.break_nodes("cut_apps", "night", lost)
        stage.hold(3 * SLOWNESS)
        back()
        time.sleep(4)
    stage.end("night")
    for hosts in [[1, 3], [1, 2]] + [[2, 4], [0, 1], [0, 4]] * stage.long:
        for guest in [False] + [True] * stage.long:
            stage.lose_hosts(f"lost{hosts[0]}{hosts[1]}" + "-guest" * guest, hosts, "cut", guest)
    time.sleep(3)


def two_hosts(stage):
    """Mirror pairs: one host deaf or the other mute loses the same datagrams between the two."""
    cuts = [(1, "cut_in"), (0, "cut_out")]
    cuts += [(0, "cut_in"), (1, "cut_out"), (0, "cut"), (1, "cut")] * stage.long
    for host, cut in cuts:
        for run, guest in ((f"own-{cut}{host}", False), (f"guest-{cut}{host}", True)):
            stage.lose_hosts(run, [host], cut, guest)
    time.sleep(3)


def endings(stage):
    """Runs end while no collector answers, so their nodes wait for the root's file."""
    stage.start("hasty", timeout_s=1.5 * SLOWNESS)
    stage.solve("solver", flags=["--node-timeout", 1.5 * SLOWNESS])
    stage.start("night")
    back = stage.site.break_collectors("pause", 0, 1, 2)
    time.sleep(1)
    stage.end("hasty", "solver")
    (stage.log.folder / "night.stop").touch()
    time.sleep(1.2)
    stage.site.break_nodes("kill", "night", [0])()
    stage.end("night")
    back()
    stage.settle(1)


def crowd(stage):
    """Ten barriers a run. The first few runs carry most of the traffic."""
    runs = 100 if stage.long else 8
    for number in range(runs):
        step_us = 500 if number < runs // 30 + 1 else 100_000
        stage.spawn(
            recorders.witness, f"run{number}", [f"side{i}" for i in range(1, 10)] + ["step"], 2,
            step_us=step_us, options=["--barriers", 10, "--delay-us", 3 * step_us],
        )
    for number in range(runs):
        stage.await_steps(f"run{number}", 0)
    time.sleep(10 if stage.long else 2)
    stage.suffer("empty", 3)


def mpi_outages(stage):
    stage.solve("solver", status=7)
    stage.suffer("empty", 0, seconds=0.75)
    stage.suffer("pause", 1, seconds=0.75)
    stage.suffer("kill", 0, 1, 2, seconds=1.75)
    time.sleep(1)
    for run in ("solver", "sound"):
        if run != "solver":
            stage.solve(run)
        back = stage.site.break_collectors("pause", 0, 1, 2)
        time.sleep(1)
        stage.end(run)
        back()
        stage.settle(1)


def mpi_ranks(stage):
    # MPICH polls without yielding, so it needs a core for each rank.
    for library in ["openmpi"] + ["mpich"] * stage.long:
        stage.solve(f"stopped-{library}", library)
        for rank in [2] + [0] * stage.long:
            back = stage.site.break_nodes("pause", f"stopped-{library}", [rank])
            stage.hold(3 * SLOWNESS)
            back()
            time.sleep(0.5)
        stage.end(f"stopped-{library}")
        for kind, ranks in [("kill", [2]), ("kill", [0]), ("throw", [1]),
                            ("time_limit", [0, 1, 2])] + [("throw", [0])] * stage.long:
            run = f"{kind}{ranks[0]}-{library}"
            stage.solve(run, library)
            stage.site.break_nodes(kind, run, ranks)()
            time.sleep(0.5)
            stage.end(run)
    time.sleep(3)


def mpi_cuts(stage):
    """Agents cannot reach each other: briefly, at the end, and past the timeout."""
    stage.solve("healed", agent_per_rank=True)
    for seconds in (0.3, 3):
        back = stage.site.break_nodes("deaf", "healed", [], host=0)
        time.sleep(seconds)
        back()
        time.sleep(2)
    stage.end("healed")
    for run, timeout_s, seconds in (("ending", 120, 0.5), ("abandoned", 2, 4)):
        stage.solve(run, flags=["--node-timeout", timeout_s], agent_per_rank=True)
        back = stage.site.break_nodes("deafen", run, [], host=0)
        time.sleep(seconds)
        stage.end(run)
        back()
    time.sleep(3)


def mpi_agents(stage):
    """A host's only agent is stopped for a while, or a rank scribbles on what they share."""
    for run, kind, rank in ("paused", "pause_agent", 0), ("scribbled", "scribble", 1):
        stage.solve(run)
        back = stage.site.break_nodes(kind, run, [rank])
        time.sleep(2)
        back()
        time.sleep(1)
        stage.end(run)
    time.sleep(3)


def mpi_lost_agents(stage):
    """A host's only agent is killed, or stopped until the job should long have ended."""
    for kind in "kill_agent", "freeze_agent":
        stage.solve(kind)
        back = stage.site.break_nodes(kind, kind, [0])
        time.sleep(1.5)
        (stage.log.folder / f"{kind}.stop").touch()
        stage.launchers[kind][0].join(15 * SLOWNESS)
        back()
        stage.end(kind)
    time.sleep(3)


def mpi_hosts(stage):
    """An agent on each of three hosts, with the library's messages over TCP between them."""
    stage.solve("night", spread=True)
    for kind, ranks in [("pause", [3]), ("cut", [4, 5]), ("pause_agent", [2])] + [
            ("cut_in", [2, 3]), ("cut_out", [4, 5]), ("cut_apps", [0, 1])] * stage.long:
        back = stage.site.break_nodes(kind, "night", ranks)
        wait = stage.hold if kind == "pause" else time.sleep
        wait(2.8 * SLOWNESS)
        back()
        stage.await_solver("night")
        time.sleep(4 if kind.startswith("cut") else 1)
    stage.end("night")
    for run, kind, ranks in ("killed", "kill", [5]), ("agentless", "kill_agent", [2]):
        stage.solve(run, spread=True, flags=["--node-timeout", 2 * SLOWNESS])
        stage.site.break_nodes(kind, run, ranks)()
        time.sleep(3 * SLOWNESS if kind == "kill_agent" else 0.5)
        stage.end(run)
    time.sleep(3)


SCENARIOS = {
    "nodes": (nodes, {}), "crashes": (crashes, {}), "cuts": (cuts, {}), "outages": (outages, {}),
    "blackouts": (blackouts, {"disk": "history_lossy_disk"}), "crowd": (crowd, {"collectors": 7}),
    "sick_disks": (sick_disks, {"disk": "faulty_disk"}), "repairs": (repairs, {"site": Folder}),
    "endings": (endings, {}), "c_api": (c_api, {}), "five_hosts": (five_hosts, {"apps": 5}),
    "lost_root": (lost_root, {"apps": 5}), "two_hosts": (two_hosts, {"apps": 2}),
    "splits": (splits, {"apps": 5}),
    **{each.__name__: (each, {"disk_mib": 1024})
       for each in (mpi_outages, mpi_ranks, mpi_cuts, mpi_agents, mpi_lost_agents, mpi_hosts)},
}


def enter_namespaces(parser, module):
    """Runs the module again in namespaces of its own, and returns its options there."""
    parser.add_argument("--scratch", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.scratch:
        # With a PID namespace, whatever a schedule started ends with it.
        with tempfile.TemporaryDirectory() as scratch:
            sys.exit(os.spawnvp(os.P_WAIT, "unshare", [
                "unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc",
                sys.executable, "-B", "-m", module, *sys.argv[1:], "--scratch", scratch,
            ]))
    # Open MPI names its files after process ids, which other schedules' namespaces have too.
    for setting in ("orte_tmpdir_base", "btl_vader_backing_directory"):
        os.environ[f"OMPI_MCA_{setting}"] = options.scratch
    return options


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("name", choices=SCENARIOS)
    parser.add_argument("folder", type=os.path.abspath)
    parser.add_argument("--long", action="store_true", help="every fault, at full length and size")
    options = enter_namespaces(parser, __spec__.name)
    schedule, machines = SCENARIOS[options.name]
    log = Log(options.folder)
    log.add("setup", collectors=machines.get("collectors", 3), slowness=SLOWNESS)
    log.watch_for_stalls()
    stage = Stage(log, options.scratch, options.long, **machines)
    try:
        schedule(stage)
        stage.finish()
    finally:  # The disks end with the namespaces, and the history is judged only after that.
        subprocess.run(["tar", "-C", options.scratch, "-cf", log.folder / "stores.tar", "."],
                       stderr=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
