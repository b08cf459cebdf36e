"""Usage: run_one_test.py BUILD_FOLDER NAME COMMAND...

ctest runs each test through this. The test gets a temporary folder of its own, which is kept if it
fails. A sanitizer's report from any of its processes fails it. Processes that it leaves behind are
killed, since they would take a later test's cores. The last line says what it took.
"""

import contextlib
import ctypes
import heapq
import math
import os
import shlex
import subprocess
import sys
import tempfile
import time
from operator import attrgetter
from pathlib import Path

import psutil

import machine_stalls

PR_SET_CHILD_SUBREAPER = 36
SETTINGS = ("LASTIN_", "GTEST_", "RC_PARAMS", "LD_LIBRARY_PATH", "OMPI_CC", "MPICH_CC")


def run(command: list[str]) -> int:
    """Adopts the test's orphans, such as agents, so that their CPU time counts too."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    test = subprocess.Popen(command)
    while (ended := os.wait())[0] != test.pid:
        pass
    return os.waitstatus_to_exitcode(ended[1])


def kill_orphans(name: str) -> None:
    for orphan in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if orphan.status() == psutil.STATUS_RUNNING:
                print(f"Left running by {name}: {orphan.name()}")
            orphan.kill()


def main(build: Path, name: str, command: list[str]) -> bool:
    reports = f"sanitizer-report.{name}"
    for report in build.glob(f"{reports}.*"):
        report.unlink()
    for tool, more in ("ASAN", ""), ("TSAN", ""), ("UBSAN", ":print_stacktrace=1"):
        options = f"{tool}_OPTIONS"
        os.environ[options] = f"{os.environ.get(options, '')}{more}:log_path={build / reports}"
    folder = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="t")
    os.chmod(folder, 0o1777)  # Some tests act as other users.

    began, before, cores_before = time.strftime("%T"), os.times(), machine_stalls.read_cores()
    with machine_stalls.watching() as stalls:
        status = run(command)
    after, cores = os.times(), machine_stalls.read_cores()
    wall_s = max(after.elapsed - before.elapsed, 0.01)
    cpu_s = max(after.children_user + after.children_system, 0.01)
    busy = sum(cores[one].busy_s - cores_before[one].busy_s for one in cores) / wall_s
    stolen = sum(cores[one].stolen_s - cores_before[one].stolen_s for one in cores) / wall_s

    found = [report.read_text(errors="replace") for report in build.glob(f"{reports}.*")]
    kill_orphans(name)
    passed = status == 0 and not any(found)
    if passed:
        subprocess.run(["chmod", "-fR", "u+rwX", folder])
        subprocess.run(["rm", "-rf", folder])
    else:
        settings = [f"{key}={value}" for key, value in os.environ.items()
                    if key.startswith(SETTINGS)]
        print(*found, f"{name} ended with status {status}, and {len(found)} sanitizer reports.",
              f"Its files are kept in {folder}", f"It ran as: {shlex.join(settings + command)}",
              f"The machine stalled {len(stalls)} times meanwhile. The longest:",
              *heapq.nlargest(10, stalls, key=attrgetter("length_s")), sep="\n")
    print(f"\nTook: {name:40} {math.ceil(wall_s):6} {math.ceil(cpu_s):6} {began:>9} "
          f"{busy:10.1f} {stolen:12.2f}")
    return passed


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1]), sys.argv[2], sys.argv[3:]))
