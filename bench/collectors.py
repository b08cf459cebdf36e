"""The store under made-up load: throughput, time to saved, reads, and a collector's death."""

import argparse
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench import product
from bench.figures import Table


@dataclass(frozen=True)
class Case:
    name: str
    rate: int
    runs: int = 1
    barriers: int = 1
    collectors: int = 3
    readers: int = 12
    fault: signal.Signals | None = None


CASES = [
    Case("40/s", 40),
    Case("4,000/s", 4000),
    Case("200,000/s, 100 barriers", 200_000, 10, 100),
    Case("The same, one killed", 200_000, 10, 100, fault=signal.SIGKILL),
    Case("The same, one frozen", 200_000, 10, 100, fault=signal.SIGSTOP),
    Case("Flat out, 100 barriers", 0, 10, 100, readers=0),
    Case("7 collectors, 100 runs, 1,000 barriers, 200,000/s", 200_000, 100, 1000, 7),
]


@contextmanager
def collectors(folder: Path, count: int) -> Iterator[tuple[list[object], list[psutil.Process]]]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                   for _ in range(count)]
        addresses = [f"127.0.0.1:{one.getsockname()[1]}" for one in sockets]
    (folder / "key").write_text(os.urandom(16).hex())
    flags: list[object] = ["--collectors", ",".join(addresses), "--key-file", folder / "key"]
    with ExitStack() as stack:
        processes = []
        for slot, address in enumerate(addresses):
            words = [product.program("lastin"), "collector", "--data", folder / str(slot),
                     "--listen", address, *flags]
            process = stack.enter_context(
                subprocess.Popen(list(map(str, words)), stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            processes.append(psutil.Process(process.pid))
        time.sleep(1)
        yield flags, processes


def measure(case: Case, seconds: float, table: Table) -> bool:
    with product.scratch() as folder, collectors(folder, case.collectors) as (flags, processes):
        if case.fault:
            threading.Timer(seconds / 2, processes[-1].send_signal, [case.fault]).start()
        result = product.json_result(
            product.program("store_load"), *flags, "--rate", case.rate, "--runs", case.runs,
            "--barriers", case.barriers, "--readers", case.readers, "--seconds", seconds)
        memory_mb = processes[0].memory_info().rss / 1e6

    def times(name: str) -> str:
        part = result[name]
        return f"{part['p99_ms']:.1f} / {part['max_ms']:.0f}" if "p99_ms" in part else "-"

    table.row(case.name, f"{result['records_per_s']:,.0f}", times("saving"), times("saving_quiet"),
              times("reads"), f"{memory_mb:.0f}")
    unsound = [result["dropped"], result["undelivered"], result["reads"]["unsure"],
               result["saved"] - result["read_back"]["checked"]]
    if any(unsound):
        print("Dropped, undelivered, unsure and unread:", unsound)
    return not any(unsound)


def main(argv: list[str]) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=10, help="of each case")
    options = parser.parse_args(argv)
    table = Table("Load", "Records/s", "To saved, busy", "To saved, quiet", "A read", "MB")
    return all([measure(case, options.seconds, table) for case in CASES])


if __name__ == "__main__":
    sys.exit(0 if main(sys.argv[1:]) else 1)
