"""Any MPI program with a host for each rank, under twelve readers, while its agents and its own
collectors are killed and paused. `python3 -m tests.history.soak FOLDER PROGRAM` runs it in FOLDER,
judges what the readers got, and prints the figures."""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
import zlib
from array import array
from collections import Counter, defaultdict

import psutil

from . import recorders, solvers
from .events import LASTIN, Log, load, now
from .history import SECOND, lines, rows
from .machines import DICE, Machines, freeze
from .night import until
from .readers import Readers
from .scenarios import enter_namespaces

RUN = "soak"
FAULT_GAP_S = 20
LONGEST_PAUSE_S = 5
CATCHING_UP_S = 1
GENERATION = re.compile(r'"generation":(\d+),"state":"(\w+)"')
TRIGGERED = re.compile(r'"triggered_ns":(\d+)')


def listing(store, *flags):
    return subprocess.Popen([LASTIN, "list", "world", "--run", RUN, *store, "--json", *flags],
                            stdout=subprocess.PIPE, text=True)


def digest(line):
    return zlib.crc32(line.rstrip().encode())


class LongReaders(Readers):
    """Millions of lines are too many for a history. So a follower keeps each one's digest, and how
    long after its trigger it came, but for the run's start, which is not known yet."""

    def __init__(self, *arguments):
        self.followed = defaultdict(lambda: (array("I"), array("q"), array("q")))
        super().__init__(*arguments)

    def follow(self, arguments, asked):
        digests, triggers, arrivals = self.followed[threading.get_ident()]
        process = listing(self.store, "--follow", "--from", str(len(digests)))
        self.followers.add(process)
        for line in process.stdout:
            if not line.endswith("\n"):
                break
            self.newest[RUN, "world"] = len(digests)
            digests.append(digest(line))
            if triggered := TRIGGERED.search(line):
                triggers.append(int(triggered[1]))
                arrivals.append(now())
        self.followers.discard(process)
        return self.log.add("followed", status=process.wait(), ended=now(), out="")


def parts():
    """The job's processes and the viewer's server, each with its role and its host."""
    found = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error, OSError):
            words = process.cmdline()
            role = "collector" if "--in-job" in words and process.name() == "lastin" \
                else "serve" if "serve" in words else process.name()
            host = os.readlink(f"/proc/{process.pid}/ns/net")
            if role == "serve" or host != os.readlink("/proc/self/ns/net"):
                found.append((role, host, process))
    return found


def watch_memory(log):
    while True:
        for role, _, process in parts():
            with contextlib.suppress(psutil.Error):
                log.add("memory", ns=now(), role=role, pid=process.pid,
                        resident=process.memory_info().rss)
        time.sleep(5)


def strike(log, spared, kinds):
    """A restart would hide a leak, so nothing is killed on the host `spared`. That keeps only its
    collector alive: when any agent is killed, all start anew. Returns the victim's role."""
    victims = [part for part in parts() if part[0] in ("lastin-agent", "collector")]
    if not victims:
        return None
    role, host, process = DICE.choice(victims)
    kind = "pause" if host == spared else DICE.choice(kinds)
    began = now()
    with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):  # The job may be ending.
        if kind == "kill":
            process.kill()
        else:
            thaw = freeze(process.pid)
            time.sleep(DICE.uniform(0.2, LONGEST_PAUSE_S))
            thaw()
        log.add("outage", kind=f"{kind} {role}", host=host, of=len(victims), began=began,
                ended=now())
    return role


def only_one_is_behind(log, store):
    flaws = {(flaw["collector"], flaw["kind"])
             for row in rows(log.command("aside", ["verify", *store, "--json"]))
             for flaw in row["flaws"]}
    return [kind for _, kind in flaws] == ["behind"]


def record(log, options, store):
    site = Machines(log, options.scratch, collectors=0, apps=options.ranks)
    flags, on_first = site.mpi_hosts(ranks_each=1)
    command = ["mpi", "--", *solvers.launcher("openmpi"), *flags, "--wdir", log.folder,
               options.program]
    job = threading.Thread(target=recorders.write, daemon=True,
                           args=(log, store, RUN, command, [*on_first, *solvers.ENVIRONMENT]))
    log.add("setup", unix_less_monotonic_ns=time.time_ns() - now())
    job.start()
    until(lambda: log.command("aside", ["barriers", *store, "--json"])["out"], "barrier")
    readers = LongReaders(log, store, [(RUN, "world")])
    threading.Thread(target=watch_memory, args=[log], daemon=True).start()
    spared = os.readlink(f"/proc/{site.holders[1].pid}/ns/net")
    began, one_was_away = time.monotonic(), False
    while job.join(FAULT_GAP_S - (time.monotonic() - began) % FAULT_GAP_S) or job.is_alive():
        role = strike(log, spared, ["kill", "kill"] * options.kills + ["pause"])
        job.join(CATCHING_UP_S)
        one_was_away = role == "collector" and not job.is_alive()
    time.sleep(1)
    readers.stop()
    # A job does not wait for its third collector. A repair would hide any other flaw too.
    repair = one_was_away and only_one_is_behind(log, store)
    log.command("verify", ["verify", *["--repair"] * repair, *store, "--json"])
    log.command("counted", ["runs", *store, "--json"])
    return list(readers.followed.values())


def audit(store, *flags):
    """Each generation's digest, once all is over, and how many have each state or reason."""
    digests, states = array("I"), Counter()
    for line in listing(store, *flags).stdout:
        generation, state = GENERATION.search(line).groups()
        assert int(generation) == len(digests), line
        digests.append(digest(line))
        states[state, json.loads(line)["reason_code"] if state != "saved" else None] += 1
    return digests, states


def broken_promises(folder, store, followed):
    (brief, states), (full, _) = audit(store), audit(store, "--chains")
    print(f"generations: {dict(states)}")
    for digests, _, _ in followed:
        if digests != brief:
            yield f"a follower got {len(digests)} lines that are not the store's {len(brief)}"
    saved, dropped = (sum(n for (state, _), n in states.items() if state == one)
                      for one in ("saved", "dropped"))
    told = []  # (time, generation, whether it was pending)
    for got in load(folder):
        kind = got["event"]
        if kind in ("run", "verify") and got["status"] != 0:
            yield f"{got}"
        if kind == "counted" and [("ended", saved, dropped, 0)] != [
                (run["state"], run["saved"], run["dropped"], run["pending"]) for run in rows(got)]:
            yield f"{got}"
        for number, line in enumerate(lines(got), got["first"]) if kind == "read" else []:
            generation, state = GENERATION.search(line).groups()
            pending = state == "pending"
            told.append((got["began" if pending else "ended"], number, pending))
            if int(generation) != number or not (
                    pending or digest(line) in (brief[number], full[number])):
                yield f"{got['how']} gave {line} for {number}"
    final = -1
    for at, generation, pending in sorted(told):
        if pending and generation <= final:
            yield f"{generation} is pending at {at}, after {final} was final"
        final = final if pending else max(final, generation)


def print_times(what, times_ns):
    times_ns = sorted(times_ns)
    print(f"{what}: {len(times_ns)};", ", ".join(
        f"{name} {times_ns[int(share * (len(times_ns) - 1))] / 1e6:.0f} ms"
        for name, share in (("least", 0), ("p50", 0.5), ("p99", 0.99), ("longest", 1))))


def print_figures(folder, followed):
    events = defaultdict(list)
    for got in load(folder):
        events[got["event"]].append(got if got["event"] == "counted" else got | {"out": ""})
    (job,), (setup,), (run,) = events["run"], events["setup"], rows(events["counted"][0])
    print(f"{(job['ended'] - job['began']) / SECOND:.0f} s;",
          dict(Counter(outage["kind"] for outage in events["outage"])))

    start = run["started_unix_ns"] - setup["unix_less_monotonic_ns"]
    _, triggers, arrivals = followed[0]
    print_times("trigger to saved", [at - start - ns for ns, at in zip(triggers, arrivals)])
    kind_at = {second: outage["kind"] for outage in events["outage"]
               for second in range(outage["began"] // SECOND - 1, outage["ended"] // SECOND + 4)}
    by_fault = defaultdict(lambda: array("q"))
    for ns, at in zip(triggers, arrivals):
        by_fault[kind_at.get((start + ns) // SECOND, "no fault")].append(at - start - ns)
    for kind, times in sorted(by_fault.items()):
        print_times(f"  {kind}", times)

    answers = [got for kind in ("read", "runs", "barriers", "status") for got in events[kind]
               if got["began"] > arrivals[0]]
    print_times("answers", [got["ended"] - got["began"] for got in answers])
    by_kind = defaultdict(list)
    for got in answers:
        by_kind[got.get("how", got["event"]), got["status"]].append(got["ended"] - got["began"])
    for (how, status), times in sorted(by_kind.items()):
        print_times(f"  {how}, status {status}", times)

    lives = defaultdict(lambda: defaultdict(list))
    for sample in events["memory"]:
        lives[sample["role"]][sample["pid"]].append(sample["resident"] / 1e6)
    for role, by_pid in sorted(lives.items()):
        life = max(by_pid.values(), key=len)
        sixths = [round(statistics.median(life[len(life) * i // 6:len(life) * (i + 1) // 6 + 1]), 1)
                  for i in range(6)]
        print(f"MB of {role}, by sixths of the longest life: {sixths};",
              f"most of any {max(map(max, by_pid.values())):.1f}")


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=os.path.abspath)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--no-kills", dest="kills", action="store_false",
                        help="only pause, to see the memory of agents that live long")
    options = enter_namespaces(parser, __spec__.name)
    log = Log(options.folder)
    log.watch_for_stalls()
    (log.folder / "store").mkdir()
    store = ["--store", str(log.folder / "store")]
    followed = record(log, options, store)
    print_figures(log.folder, followed)
    sys.exit("\n".join(broken_promises(log.folder, store, followed)) or 0)


if __name__ == "__main__":
    main()
