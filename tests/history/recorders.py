"""Records writers, and what an operator or a stranger does. Nothing here makes a fault."""

import json
import os
import random
import secrets
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from .events import GUEST, LASTIN, WITNESS, now

STEP_US = 10_000  # As in guest.cpp.


def write(log, store, run, arguments, prefix=(), **facts):
    """Runs one launcher to its end. `facts` are what the checker must know of the run."""
    left = log.folder / f"left-{run}-{facts.get('host', 0)}"
    left.mkdir()
    command, *rest = map(str, arguments)
    began = now()
    done = subprocess.run(
        [*prefix, LASTIN, command, *store, "--run", run, "--leftover-dir", left, *rest],
        capture_output=True, text=True, stdin=subprocess.DEVNULL,
    )
    log.add(
        "run", run=run, began=began, ended=now(), status=done.returncode, out=done.stdout,
        err=done.stderr, files=[path.name for path in left.iterdir()], **facts,
    )


def witness(log, store, run, nodes, buffer=65536, status=0, flags=(), options=(), launcher=(),
            step_us=STEP_US, **more):
    """Runs the witness program until the file RUN.stop appears in the log's folder."""
    start = ["--", *launcher, "-n", nodes] if launcher else ["-n", nodes, "--"]
    arguments = ["run", "--buffer-records", buffer, *flags, *start]
    arguments += [WITNESS, log.folder, run, "--status", status, "--step-us", step_us, *options]
    write(log, store, run, arguments, nodes=nodes, buffer=buffer, own_status=status,
          mpirun=bool(launcher), work_ns=step_us * 1000, **more)


def guest(log, store, run, nodes, hosts, port, flags=(), options=(), **more):
    """The same for a runtime that uses the C API. Its own connections take ports from `port` on."""
    arguments = ["run", *flags, "-n", nodes, "--", GUEST, log.folder, run]
    arguments += ["--hosts", ",".join(hosts), "--port", port, *options]
    write(log, store, run, arguments, nodes=nodes, buffer=65536, own_status=0,
          work_ns=STEP_US * 1000, **more)


def replay(log, store, run, workload, simulate=False, **more):
    """Replays a workload, and adds its --truth to the history."""
    file, truth = log.folder / f"{run}.json", log.folder / f"{run}.truth"
    file.write_text(json.dumps(workload))
    arguments = ["replay", file, "--json", "--truth", truth] + ["--simulate"] * simulate
    write(log, store, run, arguments, nodes=workload["nodes"], buffer=65536, own_status=0,
          work_ns=workload["ops"][0]["us"] * 1000, **more)
    for line in truth.read_text().splitlines():
        log.add("truth", run=run, exact=simulate, **json.loads(line))


def recover(log, store):
    for path in log.folder.glob("left-*/*.undelivered"):
        for _ in range(2):
            log.command("recover", ["recover", path, *store], file=path.name)


def delete(log, store, run, recording=False):
    log.command("delete", ["delete", "--run", run, *store], run=run, recording=recording)


def await_whole(log, store, limit_s=30):
    """Asks `verify` until it is content, as an operator does before taking the next disk away."""
    began = now()
    while True:
        got = log.command("verify", ["verify", *store, "--json"])
        if got["status"] == 0 or now() - began > limit_s * 1e9:
            return log.add("mended", **{**got, "began": began})
        time.sleep(0.2)


def audit(log, store, barriers):
    """Reads everything once more, when all faults are over and all files recovered."""
    await_whole(log, store)
    log.command("status", ["status", *store, "--json"], audit=True)
    log.command("runs", ["runs", *store, "--json"], audit=True)
    for run, barrier in barriers:
        log.command(
            "read", ["list", barrier, "--chains", "--run", run, *store, "--json"],
            how="audit", run=run, barrier=barrier, first=0, last=None,
        )
        which = ["--run", run, *store, "--json"]
        if barrier == "world":
            log.command("steps", ["list", "step", *which], run=run)
        if barrier in ("step", "world"):
            log.command("barriers", ["barriers", *which], run=run, audit=True)
            for by, limit in (("step", 20), ("node", 1000), ("op", 1000)):
                log.command("top", ["top", barrier, "--by", by, "--limit", limit, *which],
                            run=run, barrier=barrier, by=by)


def stranger(log, collectors, run, node_addresses):
    """Tries a wrong key on the given collectors, and sends noise to them and to the nodes."""
    with tempfile.TemporaryDirectory() as folder:
        key = Path(folder, "key")
        key.write_text(secrets.token_hex(16))
        store = ["--collectors", ",".join(collectors), "--key-file", key]
        for arguments in (
            ["runs", *store],
            ["why", "step", 0, "--run", run, *store],
            ["delete", "--run", run, *store],
            ["run", "-n", 1, "--run", "stranger", "--leftover-dir", folder, *store, "--", "true"],
        ):
            log.command("stranger", arguments, tried=arguments[0])
    dice = random.Random(1)
    for address in collectors * 20:
        host, port = address.split(":")
        opening = dice.choice([b"", b"lastin1?", b"lastin1?" + bytes(32) + b"\xff" * 4])
        with socket.create_connection((host, int(port)), 10) as connection:
            connection.send(opening + os.urandom(dice.choice([1, 32, 5000])))
    with socket.socket(type=socket.SOCK_DGRAM) as noise:
        for address in node_addresses * 200:
            noise.sendto(dice.randbytes(dice.choice([0, 1, 24, 100, 1400, 9000])), address)
