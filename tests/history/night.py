"""An MPI job on eight hosts, in which only lastin's own parts fail, at random.
`python3 -m tests.history.night FOLDER [--faults N] [--solver] [--fast]` records and judges one."""

import argparse
import contextlib
import mmap
import os
import sys
import threading
import time
from collections import defaultdict

import psutil

from . import recorders, solvers
from .check_runs import node_set
from .events import Log, load, now
from .history import SECOND, History, is_charged, rows
from .machines import DICE, Machines, agent_of, freeze
from .scenarios import SLOWNESS, enter_namespaces

HOSTS = 8
DELAY_NS = 150_000_000  # As in night.c.
KINDS = ["kill_writer", "kill_agent", "kill_twice", "pause_agent", "deaf", "kill_collector",
         "kill_with_keeper"]


def until(probe, what):
    deadline = time.monotonic() + 60
    while not (found := probe()):
        assert time.monotonic() < deadline, f"no {what}"
        time.sleep(0.05)
    return found


class Night:
    def __init__(self, log, scratch, sleep_us, fast):
        self.log, self.site = log, Machines(log, scratch, apps=HOSTS, disk_mib=1024)
        self.store = [*self.site.store, "--json"]
        recorders.await_whole(log, self.site.store)
        solvers.build("openmpi", "night.c", log.folder / "night")
        (log.folder / "control").write_bytes(bytes(16))
        with open(log.folder / "control", "r+b") as file:
            self.control = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        flags, on_first = self.site.mpi_hosts(ranks_each=1)
        if fast:
            flags = self.flags_for_shared_memory()
        command = [*solvers.launcher("openmpi"), *flags, log.folder / "night", log.folder, sleep_us,
                   int(fast)]
        self.job = threading.Thread(target=recorders.write, daemon=True, args=(
            log, self.site.store, "night", ["mpi", "--", *command],
            [*on_first, *solvers.ENVIRONMENT]))
        self.job.start()
        until(self.generation, "first step")
        self.await_saving()

    def flags_for_shared_memory(self):
        """Open MPI sees one machine, and each rank then moves to its host."""
        moves = "".join(f'{rank}) exec {self.site.scratch}/remote-shell {host} exec "$@";; '
                        for rank, host in enumerate(self.site.apps))
        os.environ["PMIX_MCA_ptl_base_if_include"] = "eth0"
        return ["--mca", "pml", "ob1", "--mca", "btl", "self,vader", "-n", HOSTS,
                "sh", "-c", f"case $OMPI_COMM_WORLD_RANK in {moves} esac", "-"]

    def generation(self):
        return self.control[1]

    def read(self, first, last):
        got = self.log.command("records", ["list", "world", "--from", max(first, 0), "--to", last,
                                           *self.store], first=first, last=last)
        return rows(got)

    def await_saving(self):
        """Until a generation that has yet to come is saved."""
        first = self.generation()

        # Not by `runs`, which takes seconds to look for the steps of millions of generations.
        def is_saved():
            nonlocal first
            states = [record["state"] for record in self.read(first, first)]
            if states == ["dropped"]:
                first = self.generation()
            return states == ["saved"]

        until(is_saved, "saved generation")

    def agent(self, rank):
        def find():
            with contextlib.suppress(StopIteration, OSError):  # It is being started again.
                return agent_of(self.pids()[rank])

        return until(find, "agent")

    def pids(self):
        return {one["node"]: one["pid"] for one in load(self.log.folder, "ranks.jsonl")}

    def strike(self, kind, rank):
        """Returns when the fault is over."""
        if kind == "pause_agent":
            undo = freeze(self.agent(rank))
        elif kind == "deaf":
            undo = self.site.lose_datagrams(self.site.apps[rank])
        elif kind == "kill_collector":
            undo = self.site.break_collectors("kill", rank % 3)
        elif kind == "kill_with_keeper":
            agent = psutil.Process(self.agent(rank))
            for process in agent.parent(), agent:
                process.kill()
            return
        else:
            for victim in {"kill_writer": [0], "kill_agent": [rank]}.get(kind, [rank, 0]):
                time.sleep(DICE.uniform(0, 0.3))
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.agent(victim), 9)
            return
        for _ in range(DICE.randrange(1, 8)):
            time.sleep(0.25)
            self.log.command("status", ["status", *self.store], away=rank,
                             generation=self.generation())
        undo()

    def delay(self, rank):
        def entries():
            return [one for one in load(self.log.folder, "ranks.jsonl")
                    if one["generation"] >= first]

        first = self.generation()
        self.control[0] = rank + 1
        until(lambda: len(entries()) == HOSTS, "delay")
        generation = entries()[0]["generation"]
        until(lambda: [one for one in self.read(generation, generation)
                       if one["state"] != "pending"], "record of the delay")

    def suffer(self, kind, rank):
        began, first = now(), self.generation()
        self.read(first - 200, first)
        self.strike(kind, rank)
        ended = now()
        self.await_saving()
        self.log.add("outage", kind=kind, node=rank, began=began, ended=ended, recovered=now(),
                     first=first, last=self.generation())
        self.read(first - 200, first + 200)
        self.delay(DICE.randrange(HOSTS))

    def finish(self):
        self.control[0] = -1
        self.job.join(60)
        self.log.add("made", generations=self.generation())
        for span in {(got["first"], got["last"]) for got in load(self.log.folder)
                     if got["event"] == "records"}:
            self.read(*span)
        self.log.command("runs", ["runs", *self.store])
        recorders.await_whole(self.log, self.site.store)
        self.site.stop()


def blames_its_rank(status):
    return any(status["away"] in node_set(row.get("waiting_for", "")) for row in rows(status))


def broken_promises(history, solver):
    events = history.events
    final = {}
    for record in (row for got in events["records"] for row in rows(got)):
        if final.get(record["generation"], record) != record:
            yield f"{final[record['generation']]} became {record}"
        if record["state"] != "pending":
            final[record["generation"]] = record
    for outage in events["outage"]:
        if history.elapsed(outage["ended"], outage["recovered"]) > 5 * SECOND:
            yield f"saving took too long after {outage}"

    for before, got in zip(events["status"], events["status"][1:]):
        if blames_its_rank(before) and blames_its_rank(got) \
                and got["generation"] > before["generation"] + 3:
            yield f"status blames the rank whose agent is away: {got}"

    (launcher,), (made,), (run,) = events["run"], events["made"], rows(events["runs"][-1])
    if launcher["status"] != 0 or run["state"] != "ended" \
            or run["saved"] + run["dropped"] != made["generations"]:
        yield f"of {made}, the store has {run}: {launcher}"
    # What was on its way to the store is part of an outage, and takes no longer than the recovery.
    in_outages = sum(2 * (outage["last"] - outage["first"]) for outage in events["outage"])
    if run["dropped"] > in_outages * solver:
        yield f"{run['dropped']} generations are dropped"

    steps, judged = defaultdict(list), 0
    for entry in events["entry"]:
        steps[entry["generation"]].append(entry)
    for generation, entries in steps.items():
        *_, second, last = sorted(entries, key=lambda entry: entry["entered"])
        if last["node"] != last["delayed"] or last["entered"] - second["entered"] < DELAY_NS / 2:
            continue  # Another rank lost about as much.
        judged += 1
        record = final[generation]
        if sum(cause["excess_ns"] for cause in record.get("causes") or []
               if cause["node"] == last["node"] and is_charged(cause)) < DELAY_NS / 2:
            yield f"{last} is not named in {record}"
    if judged < 0.8 * len(steps):
        yield f"only {judged} of {len(steps)} delays have one answer"


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=os.path.abspath)
    parser.add_argument("--faults", type=int, default=200)
    parser.add_argument("--solver", action="store_true", help="no work, in place of 25 ms a step")
    parser.add_argument("--fast", action="store_true",
                        help="give each rank a core, and MPI shared memory in place of TCP")
    options = enter_namespaces(parser, __spec__.name)
    log = Log(options.folder)
    log.add("setup", slowness=SLOWNESS)
    log.watch_for_stalls()
    night = Night(log, options.scratch, 0 if options.solver else 25_000, options.fast)
    night.delay(0)
    for kind in (KINDS + DICE.choices(KINDS, k=options.faults - 1))[:options.faults]:
        night.suffer(kind, DICE.randrange(HOSTS))
    night.finish()

    history = History(load(options.folder))
    outages = history.events["outage"]
    times = sorted(one["recovered"] - one["ended"] for one in outages)
    rate = SECOND * sum(one["last"] - one["first"] for one in outages) / sum(
        one["recovered"] - one["began"] for one in outages)
    run, = rows(history.events["runs"][-1])
    print(f"{len(times)} faults; saving again after {times[len(times) // 2] / SECOND:.2f} s "
          f"(median), {times[-1] / SECOND:.2f} s (longest); {run['saved']} generations saved, "
          f"{run['dropped']} dropped; {rate:.0f} a second during the faults")
    sys.exit("\n".join(broken_promises(history, options.solver)) or 0)


if __name__ == "__main__":
    main()
