"""A history is a folder of *.jsonl files, one event a line, with monotonic times.

README.md lists the events. Recorders write them and judge nothing.
"""

import contextlib
import json
import os
import subprocess
import threading
import time
import uuid
from pathlib import Path

BUILD = Path(os.environ.get("LASTIN_BUILD", Path(__file__).parents[2] / "build")).resolve()
LASTIN = str(BUILD / "bin/lastin")
WITNESS = str(BUILD / "bin/history_witness")
GUEST = str(BUILD / "bin/history_guest")
HUNG_S = 60
HUNG = -1000
now = time.monotonic_ns  # The wall clock may be stepped.


class Log:
    """One recorder's file. Any thread may add to it."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        self._file = open(self.folder / f"{uuid.uuid4().hex}.jsonl", "ab", buffering=0)
        self.stalled_ns = 0

    def add(self, event, **fields):
        self._file.write(json.dumps({"event": event, **fields}).encode() + b"\n")
        return fields

    def command(self, event, arguments, **fields):
        """Runs lastin, and records its output, its status and when it ran."""
        began = now()
        try:
            done = subprocess.run(
                [LASTIN, *map(str, arguments)], capture_output=True, text=True, timeout=HUNG_S
            )
            status, out, err = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            status, out, err = HUNG, "", "hung"
        return self.add(
            event, began=began, ended=now(), status=status, out=out, err=err, **fields
        )

    @contextlib.contextmanager
    def fault(self, kind, undo=lambda: None, **target):
        """Records the fault that the body makes. It is in force from the body's end until the
        function that this yields is called."""
        times = {"began": now()}

        def end():
            times["undoing"] = now()
            undo()
            self.add("fault", kind=kind, ended=now(), **times, **target)

        yield end
        times["applied"] = now()

    def watch_for_stalls(self):
        """Records when this machine kept a sleeping process waiting, which is not lastin's time."""

        def watch():
            while True:
                due = now() + 20_000_000
                time.sleep(0.02)
                if now() - due > 50_000_000:
                    self.stalled_ns += self.add("stall", began=due, ended=now())["ended"] - due

        threading.Thread(target=watch, daemon=True).start()


def load(folder, pattern="*.jsonl"):
    """Every event under the folder. A line that a kill cut short is no event."""
    for path in sorted(Path(folder).rglob(pattern)):
        with open(path) as lines:
            yield from (json.loads(line) for line in lines if line.endswith("\n"))
