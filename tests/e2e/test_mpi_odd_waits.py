"""Waits that only real ranks can show: for a thread, for hundreds of sums, and for a file."""

import os
import threading
import time

from model_jobs import charged, model, own_cache, ring  # noqa: F401
from mpi_programs import sanitizer_options  # noqa: F401


def odd_step(lastin, model, how):
    ring(lastin, 2, model("odd_step"), how).finish()
    return lastin.json("why", "step", 60)[0]


def test_a_rank_whose_thread_waits_for_a_late_message_is_not_the_cause(lastin, model):
    causes = odd_step(lastin, model, "joined")["causes"]
    assert charged(causes, "excess_ns", kind="op", node=0) < 300e6, causes
    assert charged(causes, "excess_ns", kind="op", node=1) > 300e6, causes


def test_a_wait_for_300_collectives_leads_to_the_late_rank(lastin, model):
    odd_step(lastin, model, "many-sums")
    [meeting] = lastin.json("why", "meeting", 59)
    assert charged(meeting["causes"], "excess_ns", kind="op", node=1) > 300e6, meeting["causes"]


def serve_dumps(folder):
    """A named pipe stands for a file on a slow server. The model asks by a byte."""
    for name in "ask", "dump":
        os.mkfifo(folder / name)
    ask = os.open(folder / "ask", os.O_RDWR)

    def serve():
        while os.read(ask, 1):
            time.sleep(0.2)
            (folder / "dump").write_text("x")

    threading.Thread(target=serve, daemon=True).start()


def test_a_dump_that_is_slow_each_time_keeps_its_file(lastin, model):
    serve_dumps(lastin.folder)
    ring(lastin, 2, model("slow_dump")).finish()
    assert charged(lastin.json("top", "--by", "file")) > 0.7 * 9 * 200e6
