"""The witness on 1,000 processes over four hosts, while collectors, nodes and links fail.
`python3 -m tests.history.thousand FOLDER` records it, for check.py to judge."""

import argparse
import os
import time

from . import recorders
from .events import Log
from .machines import DICE
from .scenarios import NODE_PORT, SLOWNESS, Stage, enter_namespaces

HOSTS = 4
EACH = 250
NODES = HOSTS * EACH
STEP_US = 100_000


def start(stage, run):
    for index, host in enumerate(stage.site.apps):
        flags = ["--hosts", ",".join(stage.site.apps), "--host-index", index, "--port", NODE_PORT]
        stage.spawn(recorders.witness, run, ["side1", "step"], NODES, flags=flags, host=index,
                    prefix=stage.site.on[host], buffer=20, step_us=STEP_US,
                    options=["--delay-us", 3 * STEP_US])
    stage.await_steps(run, NODES - 1, lines=60)


def cut_off(stage, run, host):
    undo = []
    with stage.log.fault("cut", lambda: [step() for step in undo], run=run, cut=None,
                         nodes=list(range(host * EACH, (host + 1) * EACH))) as end:
        undo += stage.site.cut("cut", [stage.site.apps[host]])
    return end


def hold(back):
    time.sleep(3 * SLOWNESS)
    back()
    time.sleep(5)


def schedule(stage):
    start(stage, "night")
    for turn, kind in enumerate(["kill", "empty", "pause", "cut", "flip"]):
        stage.suffer(kind, turn % 3)
    stage.suffer("kill", 0, 1, 2, seconds=5)
    for node in DICE.randrange(NODES), EACH, 0:
        hold(stage.site.break_nodes("pause", "night", [node]))
    hold(cut_off(stage, "night", DICE.randrange(1, HOSTS)))
    stage.end("night")
    start(stage, "killed")
    stage.site.break_nodes("kill", "killed", [DICE.randrange(1, NODES)])()
    time.sleep(1)
    stage.end("killed")
    time.sleep(3)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=os.path.abspath)
    options = enter_namespaces(parser, __spec__.name)
    log = Log(options.folder)
    log.add("setup", slowness=SLOWNESS)
    log.watch_for_stalls()
    stage = Stage(log, options.scratch, long=False, apps=HOSTS)
    schedule(stage)
    stage.finish()


if __name__ == "__main__":
    main()
