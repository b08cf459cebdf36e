"""Records an MPI program, solver.c, under `lastin mpi`. Nothing here makes a fault."""

import bisect
import os
import struct
import subprocess
from pathlib import Path

from . import recorders

BARRIERS = ["side", "world"]
CALL = struct.Struct("7q")
FIELDS = "earliest latest left delay_ns off_core_ns halo_ns sum".split()
PERIOD = 1000
SANITIZER = os.environ.get("LASTIN_SANITIZER")
# The preloaded library comes before a sanitizer's, and MPI libraries leak and race.
ENVIRONMENT = [
    "env", "OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1",
    "OMPI_MCA_rmaps_base_oversubscribe=1", "OMPI_MCA_mpi_yield_when_idle=1", "UCX_MEM_EVENTS=no",
    f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0:detect_leaks=0",
    f"TSAN_OPTIONS={os.environ.get('TSAN_OPTIONS', '')}:ignore_noninstrumented_modules=1",
]


def launcher(library):
    return [f"mpirun.{library}", "--bind-to", "none"]


def command(log, library, ranks, hosts):
    return [*launcher(library), *hosts, "-n", str(ranks), log.folder / f"solver-{library}",
            log.folder]


def build(library, source, program):
    subprocess.run(
        [f"mpicc.{library}", "-O2", "-g", *[f"-fsanitize={SANITIZER}"] * bool(SANITIZER),
         Path(__file__).with_name(source), "-o", program], check=True)


def prepare(log, library, ranks, prefix=(), hosts=()):
    """Builds the solver, and records one period of its sums with no profiler."""
    build(library, "solver.c", log.folder / f"solver-{library}")
    run = f"plain-{library}"
    subprocess.run([*prefix, *ENVIRONMENT, *command(log, library, ranks, hosts), run, "1", "0",
                    str(PERIOD)], check=True, stdin=subprocess.DEVNULL)
    for barrier, node, calls in take_notes(log, run):
        log.add("unprofiled", library=library, barrier=barrier, node=node, sum=calls["sum"])


def take_notes(log, run):
    """Each rank's calls on each communicator, a list for each field. The files are removed."""
    for path in sorted(log.folder.glob(f"{run}.*.calls")):
        _, node, barrier, _ = path.name.split(".")
        calls = []
        with open(path, "rb") as file:
            while (call := CALL.unpack(file.read(CALL.size)))[0]:
                calls.append(call)
        path.unlink()
        yield barrier, int(node), dict(zip(FIELDS, zip(*calls)))


def steps_begun(log, run):
    with open(log.folder / f"{run}.0.world.calls", "rb") as file:
        return bisect.bisect(range(os.fstat(file.fileno()).st_size // CALL.size), False, key=(
            lambda step: not any(os.pread(file.fileno(), 8, step * CALL.size))))


def solver(log, store, run, library, ranks, work_us, status=0, flags=(), prefix=(),
           hosts=(), agent_per_rank=False):
    """Runs the solver until the file RUN.stop appears in the log's folder."""
    arguments = ["mpi", *flags, "--", *command(log, library, ranks, hosts)]
    arguments += [run, work_us, status, 0]
    prefix = [*prefix, *ENVIRONMENT, *["LASTIN_TRANSPORT=udp"] * agent_per_rank]
    recorders.write(log, store, run, arguments, prefix=prefix, nodes=ranks,
                    buffer=65536, own_status=status, library=library, mpirun=True,
                    work_ns=work_us * 1000)
    for barrier, node, calls in take_notes(log, run):
        log.add("calls", run=run, barrier=barrier, node=node, **calls)
