"""Hangs one rank of generated programs (hanging.c), whose hosts are namespaces, and asks `status`.

A hang is named if the first answer that names anybody has that rank alone. Its time runs from the
rank's own clock reading until that `status` has returned. A healthy run must name nobody.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from bench import product
from bench.figures import Table, median_and_range
from bench.mpi import jobs

LAYOUTS = ("plain", "components", "servers", "idle", "threads")
WAYS = ("sleep", "spin", "stop", "never")
RANKS, RANKS_ON_A_HOST = 6, 2
WATCHED_S, LONGEST_START_S = 4, 60
# MPI's own shared memory lies in the job's folder, so only lastin takes these for hosts.
ON_ITS_HOST = ["unshare", "--mount", "--uts", "--ipc", "sh", "-c",
               f"hostname 127.0.1.$((OMPI_COMM_WORLD_RANK / {RANKS_ON_A_HOST} + 1)) && "
               'mount -t tmpfs shm /dev/shm && exec "$@"', "-"]


@dataclass(frozen=True)
class Trial:
    hung: str  # These two are empty for nobody.
    named: str
    after_s: float


def named_by_status(folder: Path) -> str | None:
    """None until the job is being recorded."""
    status = subprocess.run([product.program("lastin"), "status", "--json"], cwd=folder,
                            capture_output=True, text=True)
    rows = [json.loads(line) for line in status.stdout.splitlines()]
    if not any(row["kind"] == "barrier" for row in rows):
        return None
    return "".join(row["held_up_by"] + (row["cycle"] and " and a cycle")
                   for row in rows if row["kind"] == "hang")


def follow(folder: Path, hangs: bool) -> Trial:
    hung, since_s, until_s = "", None, time.monotonic() + LONGEST_START_S
    while True:
        named, now_s = named_by_status(folder), time.monotonic()
        if (folder / "hung").exists():
            hung, when = (folder / "hung").read_text().split()
            since_s = float(when)
        elif not hangs and named is not None:
            since_s = since_s or now_s
        if named or (since_s and now_s > since_s + WATCHED_S):
            return Trial(hung, named or "", now_s - (since_s or now_s))
        if now_s > until_s:
            raise SystemExit("a job did not start")
        time.sleep(0.1)


def run_trial(program: Path, layout: str, seed: int) -> Trial:
    how = WAYS[seed % len(WAYS)]
    with product.scratch() as folder:
        command = [*([] if os.geteuid() == 0 else ["unshare", "--map-root-user"]),
                   product.program("lastin"), "mpi", "--fan-in", 2, "--", *jobs.OPENMPI.launcher(),
                   "--mca", "mpi_yield_when_idle", 1, "--mca", "oob_tcp_if_include", "lo",
                   "--mca", "pml", "ob1", "--mca", "btl", "self,vader",
                   "--mca", "btl_vader_backing_directory", folder, "-n", RANKS,
                   *ON_ITS_HOST, program, seed, layout, how]
        with subprocess.Popen(list(map(str, command)), cwd=folder,
                              stderr=subprocess.DEVNULL) as job:
            try:
                trial = follow(folder, how != "never")
            finally:
                job.terminate()
    if trial.named != trial.hung:
        print(f"hanging {seed} {layout} {how}: {trial}", file=sys.stderr)
    return trial


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.hangs", description=__doc__)
    parser.add_argument("--runs", type=int, default=80, help="of each layout; a fourth are healthy")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--at-once", type=int, default=max(1, product.CORES // RANKS))
    options = parser.parse_args(arguments)
    table = Table("Layout", "Hangs", "Named", "Another named", "Seconds", "Healthy", "Any named")
    sound = True
    with product.scratch() as folder, ThreadPoolExecutor(options.at_once) as pool:
        program = jobs.OPENMPI.build(Path(__file__).with_name("hanging.c"), folder)
        for index, layout in enumerate(LAYOUTS):
            first = options.first_seed + index * options.runs
            trials = list(pool.map(partial(run_trial, program, layout),
                                   range(first, first + options.runs)))
            hangs = sum(bool(one.hung) for one in trials)
            times_s = [one.after_s for one in trials if one.hung and one.named == one.hung]
            wrong = [bool(one.hung) for one in trials if one.named not in ("", one.hung)]
            table.row(layout, hangs, len(times_s), wrong.count(True),
                      median_and_range(times_s, 2) if times_s else "-", len(trials) - hangs,
                      wrong.count(False))
            sound &= not wrong
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
