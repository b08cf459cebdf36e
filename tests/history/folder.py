"""A --store folder, in place of Machines, and the faults that it can suffer."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import psutil

from . import disks
from .events import LASTIN
from .machines import shell


class Folder:
    def __init__(self, log, scratch):
        self.log, self.path = log, Path(scratch, "store")
        self.store = ["--store", str(self.path)]
        self.disks = [self.path / f"collector-{i}" for i in range(3)]
        self.damaged = []
        shell("ip link set lo up")

    def stop(self):
        self.note_files()

    def ruin(self, count):
        """Damages that many disks, each in another place. Returns the function that ends it."""
        with self.log.fault("ruin", collectors=list(range(count))) as end:
            for i, data in enumerate(self.disks[:count]):
                disks.ruin(data, (i + 1) / 4)
                self.damaged.append((data / "store.db").stat().st_ino)
                # A file that is held open keeps its number from being used again.
                os.open(data / "store.db", os.O_PATH)
        return end

    def note_files(self):
        for data, damaged in zip(self.disks, self.damaged):
            self.log.add("files", damaged=damaged,
                         inodes={entry.name: entry.inode() for entry in os.scandir(data)})

    def kill_a_launcher(self, sign, alone):
        """Starts one on a slow disk, and kills it once a collector has a file of that name.
        Unless it is killed `alone`, its collectors are too. Returns whether the sign was seen."""
        lift = disks.limit(self.disks[0], 200)
        launcher = psutil.Popen([*disks.through("faulty_disk", self.disks[0]), LASTIN, "run",
                                 *self.store, "-n", "1", "--", "sleep", "60"],
                                stdin=subprocess.DEVNULL)
        seen, deadline = False, time.monotonic() + 20
        while not seen and time.monotonic() < deadline:
            time.sleep(0.001)
            seen = any((data / sign).exists() for data in self.disks)
        others = launcher.children(recursive=True)
        for process in [launcher, *others * (not alone)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        lift()
        assert not psutil.wait_procs([launcher, *others], 20)[1], "a collector outlives it"
        self.note_files()
        return seen
