"""Runs one machine's part of a replay, and prints what its nodes logged.

Start this on each machine with the same flags but --host-index. Those that are not known here go to
`lastin replay`. Times are moved onto the first machine's clock by round trips of this script's own.
A line of JSON sums up each step, and the delayed steps follow in full. bench.held_up judges them.
"""

import argparse
import bisect
import json
import os
import socket
import statistics
import struct
import sys
import threading
import time
from array import array
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from bench import product

WINDOW_NS = 10**10  # Its quickest round trip gives the offset.
PING_EVERY_S = 0.02
TIMES = struct.Struct("qq")


def answer_pings(port: socket.socket) -> None:
    while True:
        ping, sender = port.recvfrom(TIMES.size)
        port.sendto(TIMES.pack(TIMES.unpack(ping)[0], time.monotonic_ns()), sender)


class FirstClock:
    def __init__(self) -> None:
        # By window: the round trip, when it was, and what to add.
        self.best: dict[int, tuple[int, int, int]] = {}
        self.trips_ns: list[int] = []

    def follow(self, port: socket.socket) -> None:
        port.settimeout(1)
        while True:
            time.sleep(PING_EVERY_S)
            try:
                port.send(TIMES.pack(time.monotonic_ns(), 0))
                sent_ns, there_ns = TIMES.unpack(port.recv(TIMES.size))
            except (TimeoutError, ConnectionRefusedError):
                continue
            trip_ns = time.monotonic_ns() - sent_ns
            self.trips_ns.append(trip_ns)
            sample = (trip_ns, sent_ns, there_ns - sent_ns - trip_ns // 2)
            window = sent_ns // WINDOW_NS
            self.best[window] = min(sample, self.best.get(window, sample))


def logged_runs(file: Path) -> Iterator[tuple[int, ...]]:
    """The op, the step, and when it began and ended."""
    return zip(*[iter(array("q", file.read_bytes()))] * 4)


def step_edges(folder: Path) -> list[tuple[int, int, int]]:
    """By step: when the median node began it, when the last did, and when the last op ended."""
    starts_ns: dict[int, list[int]] = defaultdict(list)
    ends_ns: dict[int, int] = defaultdict(int)
    for file in folder.iterdir():
        first_ns: dict[int, int] = {}
        for _, step, began_ns, ended_ns in logged_runs(file):
            first_ns.setdefault(step, began_ns)
            ends_ns[step] = max(ends_ns[step], ended_ns)
        for step, began_ns in first_ns.items():
            starts_ns[step].append(began_ns)
    return [(statistics.median_low(starts_ns[step]), max(starts_ns[step]), ends_ns[step])
            for step in sorted(ends_ns)]


def stolen_s() -> float:
    """For how long the hypervisor has kept the mean core from this machine."""
    ticks = int(Path("/proc/stat").read_text().split()[8])
    return ticks / os.sysconf("SC_CLK_TCK") / (os.cpu_count() or 1)


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.op_logs", description=__doc__, allow_abbrev=False)
    parser.add_argument("file", type=Path, help="the workload")
    parser.add_argument("--clock", required=True, metavar="HOST:PORT", help="on the first machine")
    parser.add_argument("--host-index", type=int, required=True)
    options, flags = parser.parse_known_args(arguments)
    host, number = options.clock.rsplit(":", 1)
    port, clock = socket.socket(type=socket.SOCK_DGRAM), FirstClock()
    (port.connect if options.host_index else port.bind)((host, int(number)))
    threading.Thread(target=clock.follow if options.host_index else answer_pings, args=[port],
                     daemon=True).start()

    delays = json.loads(options.file.read_bytes())["delays"]
    delayed = {delay["step"] for delay in delays if isinstance(delay["step"], int)}
    stolen: list[tuple[int, float]] = []
    with product.scratch() as folder:
        result = product.replay(
            options.file, "--op-log", folder, "--host-index", options.host_index, *flags,
            meanwhile=lambda _: stolen.append((time.monotonic_ns(), stolen_s())))
        samples = sorted(clock.best.copy().values(), key=lambda one: one[1]) or [(0, 0, 0)]
        moments = [one[1] for one in samples]

        def shared_us(own_ns: int) -> int:
            sample = samples[min(bisect.bisect(moments, own_ns), len(samples) - 1)]
            return (own_ns + sample[2]) // 1000

        print(json.dumps({**result, "clock_error_ns": max(one[0] for one in samples) // 2,
                          "round_trip_ns": statistics.median_low(clock.trips_ns or [0]),
                          "edges_us": [list(map(shared_us, one)) for one in step_edges(folder)],
                          "stolen_s": [(shared_us(at_ns), sum_s) for at_ns, sum_s in stolen]}))
        for file in folder.iterdir():
            for op, step, began_ns, ended_ns in logged_runs(file):
                if step in delayed:
                    print(step, op, file.name, shared_us(began_ns), (ended_ns - began_ns) // 1000)
    return True


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
