"""What can happen to a collector's --data folder. All but fill() need the collector stopped."""

import contextlib
import os
import random
import shutil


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
