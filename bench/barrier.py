"""Back-to-back barriers, profiled, against Open MPI's MPI_Barrier on the same cores.

With --transport udp Open MPI uses TCP, and with auto both use shared memory.
"""

import argparse
import os
import statistics
import sys

from bench import product, stamping
from bench.figures import Table, median_and_range

# By transport. Open MPI's shared memory gave no result in 45 s with 1,000 ranks on 32 cores.
DEFAULT_NODES = {"udp": [16, 256, 1000], "auto": [16, 256]}


def open_mpi_us(nodes: int, count: int, transport: str) -> float:
    stamping.wait_until_off()
    # Ranks that share cores must yield, or each barrier takes whole time slices. A thousand of
    # them outlast a time limit in MPI_Finalize, after the measurement, which mpirun must forgive.
    settings = {"pml": "ob1", "btl": "tcp,self" if transport == "udp" else "vader,self",
                "btl_tcp_if_include": "lo",
                "mpi_yield_when_idle": int(nodes > product.CORES),
                "orte_allowed_exit_without_sync": 1}
    result = product.json_result(
        "mpirun.openmpi", "-n", nodes, "--oversubscribe", "--bind-to", "none",
        *(["--allow-run-as-root"] if os.geteuid() == 0 else []),
        *(word for setting in settings.items() for word in ("--mca", *setting)),
        product.program("mpi_barrier_loop"), count)
    return float(result["mean_ns"]) / 1e3


def lastin_us_and_saved(nodes: int, count: int, transport: str, profile: bool) -> tuple[float, int]:
    stamping.wait_until_off()
    with product.scratch() as folder:
        store = folder / "store"
        result = product.json_result(
            *product.barrier_loop(nodes, count, store, profile=profile, transport=transport))
        return result["mean_ns"] / 1e3, product.saved_count(store) if profile else 0


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.barrier", description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", help=f"by default {DEFAULT_NODES}")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--arrivals", type=int, default=800_000, help="in each run, over all nodes")
    parser.add_argument("--transport", choices=DEFAULT_NODES, default="udp")
    options = parser.parse_args(arguments)

    table = Table("Processes", "Open MPI, us", "lastin, us", "Times faster", "Saved",
                  "Profile off, us")
    all_saved = True
    for nodes in options.nodes or DEFAULT_NODES[options.transport]:
        count = max(10, options.arrivals // nodes)
        theirs, ours, unprofiled, saved = [], [], [], 0
        for _ in range(options.rounds):
            theirs.append(open_mpi_us(nodes, count, options.transport))
            mean_us, saved_now = lastin_us_and_saved(nodes, count, options.transport, True)
            ours.append(mean_us)
            saved += saved_now
            unprofiled.append(lastin_us_and_saved(nodes, count, options.transport, False)[0])
        table.row(nodes, median_and_range(theirs), median_and_range(ours),
                  f"{statistics.median(theirs) / statistics.median(ours):.2f}",
                  f"{saved} of {count * options.rounds}", median_and_range(unprofiled))
        all_saved &= saved == count * options.rounds
    return all_saved


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
