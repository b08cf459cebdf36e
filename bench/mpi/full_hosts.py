"""Open MPI ranks that fill their cores, on hosts that are namespaces and cpusets of one machine.

Whatever a rank starts can run only on its own host's cores, as on a cluster. Without that, the
agents of different hosts crowd onto one core, and twelve hosts read twice their true cost.
It needs root.
"""

import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from bench.mpi import jobs

CGROUPS = Path("/sys/fs/cgroup")
CPUSETS = CGROUPS / "cpuset" if (CGROUPS / "cpuset").exists() else CGROUPS

# The hosts' ranks still talk through shared memory, so only lastin can tell the hosts apart.
ONE_FABRIC = ("--mca mpi_yield_when_idle 0 --mca oob_tcp_if_include lo --mca pml ob1 "
              "--mca btl self,vader --mca btl_vader_backing_directory").split()
OWN_NAMESPACES = [
    "unshare", "--mount", "--uts", "--ipc", "sh", "-c",
    "export LASTIN_LISTEN=127.0.1.$((host + 1)) && hostname $LASTIN_LISTEN && "
    'mount -t tmpfs shm /dev/shm && exec "$@"', "-"]


def listed(cores: list[int]) -> str:
    return ",".join(map(str, cores))


@contextmanager
def cpuset(cores: list[int]) -> Iterator[Path]:
    folder = Path(tempfile.mkdtemp(prefix="lastin-bench-", dir=CPUSETS))
    try:
        (folder / "cpuset.cpus").write_text(listed(cores))
        (folder / "cpuset.mems").write_text("0")
        yield folder
    finally:
        # lastin's own processes outlive the ranks by a moment.
        for _ in range(100):
            with suppress(OSError):
                folder.rmdir()
                break
            time.sleep(0.1)


@contextmanager
def launcher(cores: list[int], hosts: int) -> Iterator[list[str]]:
    """An mpirun that binds a rank to each core."""
    host_of = {core: rank * hosts // len(cores) for rank, core in enumerate(cores)}
    with ExitStack() as stack:
        fabric = stack.enter_context(tempfile.TemporaryDirectory())
        cpusets = [stack.enter_context(cpuset([core for core in cores if host_of[core] == host]))
                   for host in range(hosts)]
        place = (f"cores=({' '.join(map(str, cores))}) cpusets=({' '.join(map(str, cpusets))}) && "
                 f"export host=$((PMIX_RANK * {hosts} / {len(cores)})) && "
                 "echo $$ >${cpusets[host]}/cgroup.procs && "
                 'exec taskset -c ${cores[PMIX_RANK]} "$@"')
        yield [*jobs.OPENMPI.launcher(), *ONE_FABRIC, fabric, "-n", str(len(cores)),
               "bash", "-c", place, "-", *(OWN_NAMESPACES if hosts > 1 else [])]


def take_cores(ranks: int) -> list[int]:
    """The ranks' cores. This process moves to the next, so that it takes nothing from them."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= ranks:
        raise SystemExit(f"{ranks} ranks need {ranks + 1} cores, and there are {len(cores)}")
    os.sched_setaffinity(0, [cores[ranks]])
    return cores[:ranks]
