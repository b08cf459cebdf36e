"""What can happen to a collector's --data folder. All but fill() and limit() need the collector
stopped."""

import contextlib
import os
import random
import shutil

from .events import BUILD

PAGE = 4096


def through(library, data):
    """The command that puts lossy_disk.cpp or tests/faulty_disk before a process's files."""
    return ["env", f"LD_PRELOAD={BUILD}/lib/lib{library}.so",
            f"FAULTY_DISK={data.parent.with_suffix('.limit')}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"]


def limit(data, calls_a_second):
    """Slows tests/faulty_disk, or with 0 freezes it. Returns the function that ends that."""
    path = data.parent.with_suffix(".limit")
    path.write_text(str(calls_a_second))
    return path.unlink


def empty(data):
    shutil.rmtree(data)


def remember(data):
    shutil.copytree(data, data.with_suffix(".old"), dirs_exist_ok=True)


def old(data):
    empty(data)
    data.with_suffix(".old").rename(data)


def flip(data):
    dice = random.Random(os.environ.get("LASTIN_SEED", "1"))
    for path in (data / "store.db", data / "store.db-wal"):
        content = bytearray(path.read_bytes() if path.exists() else b"")
        for _ in range(20 if content else 0):
            content[dice.randrange(len(content))] ^= 1 << dice.randrange(8)
        path.write_bytes(content)


def ruin(data, share):
    """Overwrites a page that far into the file, which the storage engine cannot read past."""
    path = data / "store.db"
    with open(path, "r+b") as file:
        file.seek(int(path.stat().st_size * share) // PAGE * PAGE)
        file.write(b"\xff" * PAGE)


def lose_unsynced(data):
    """Puts back the copies that lossy_disk.cpp made."""
    for path in data.glob("store.db*"):
        if path.suffix not in (".synced", ".partial"):
            synced = data / f"{path.name}.synced"
            path.write_bytes(synced.read_bytes() if synced.exists() else b"")


def fill(data):
    """Takes all the room on the folder's file system. Returns the file to remove."""
    filler = data.with_suffix(".filler")
    with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
        room = shutil.disk_usage(data).free
        os.posix_fallocate(file.fileno(), 0, max(1, room - 2**20))
        file.seek(0, os.SEEK_END)
        while True:
            file.write(bytes(4096))
    return filler
