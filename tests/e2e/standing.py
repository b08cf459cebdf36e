"""Standing collectors that a test can break, and a checked load on them."""

import json
import random
import resource
import shutil
import signal

from conftest import BUILD, free_ports, json_lines, preloading, wait_until
from live_run import SANITIZED

RATE = 300 if SANITIZED else 4000


class Collectors:
    """`places` gives each collector the runner of its machine and its host."""

    def __init__(self, lastin, count=3, places=None):
        self._lastin = lastin
        self._places = places or [(lastin, "127.0.0.1")] * count
        ports = free_ports(len(self._places))
        self.addresses = [f"{host}:{port}" for (_, host), port in zip(self._places, ports)]
        self.flags = ["--collectors", ",".join(self.addresses), "--key-file", lastin.key_file()]
        self.slots = range(len(self.addresses))
        self.processes = {}

    def folder(self, slot):
        return self._lastin.folder / f"collector{slot}"

    def start(self, *slots, more=(), **options):
        for slot in slots or self.slots:
            self.processes[slot] = self._places[slot][0].start(
                "collector", "--data", self.folder(slot), "--listen", self.addresses[slot],
                *self.flags, *more, **options)
        return self

    def start_on_faulty_disk(self, slot, calls_a_second=-1):
        self.limit_disk(calls_a_second)
        return self.start(slot, env={
            **preloading("faulty_disk"), "FAULTY_DISK": str(self._lastin.folder / "disk-limit")})

    def limit_disk(self, calls_a_second):
        """0 freezes the faulty disk, and -1 lifts the limit."""
        draft = self._lastin.folder / "disk-limit.new"
        draft.write_text(str(calls_a_second))
        draft.rename(draft.with_suffix(""))

    def ready(self):
        """Waits until each has caught up from all the others."""
        def all_sure():
            status = self._lastin.run("status", *self.flags, "--json", status=None)
            lines = json_lines(status.stdout)
            return sum(line.get("sure", False) for line in lines) == len(self.slots)

        wait_until(all_sure, 60, "collectors catching up")
        return self

    def send(self, number, *slots):
        for slot in slots or self.slots:
            self.processes[slot].send_signal(number)

    def kill(self, *slots, number=signal.SIGKILL):
        self.send(number, *slots)
        for slot in slots or self.slots:
            self.processes[slot].wait()

    def limit_files(self, slot, size):
        resource.prlimit(
            self.processes[slot].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def wipe(self, slot):
        shutil.rmtree(self.folder(slot))

    def whole_again(self):
        """Waits until every record has three good copies."""
        wait_until(lambda: self._lastin.run("verify", *self.flags, status=None).returncode == 0,
                   60, "three whole copies")


def flip_bits(path, count, seed, start=0, end=None):
    chance = random.Random(seed)
    data = bytearray(path.read_bytes())
    for _ in range(count):
        data[chance.randrange(start, end or len(data))] ^= 1 << chance.randrange(8)
    path.write_bytes(data)


def start_load(lastin, *flags, rate=RATE, seconds=600):
    return lastin.spawn(BUILD / "bin" / "store_load", "--rate", rate, "--seconds", seconds, *flags)


def result_of(load):
    out, err = load.communicate(timeout=180)
    assert load.returncode == 0, (out, err)
    return json.loads(out)


def finish_cleanly(load):
    """Ends the load, which must have saved everything, and read back nothing else."""
    load.terminate()
    result = result_of(load)
    assert (result["dropped"], result["undelivered"]) == (0, 0), result
    assert result["read_back"] == {"checked": result["saved"], "wrong": 0, "unsure": 0}, result
    return result


def record(lastin, *flags, generations=3000):
    """Records a run of about so many generations, and returns their number."""
    return result_of(start_load(lastin, *flags, rate=2 * generations, seconds=0.5))["saved"]


def listing(lastin, *flags):
    return lastin.run("list", "step", "--chains", "--json", *flags).stdout.splitlines()
