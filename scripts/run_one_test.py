"""Usage: run_one_test.py BUILD_FOLDER NAME COMMAND...

ctest runs each test through this. The test gets a temporary folder of its own, which is kept if it
fails. A sanitizer's report from any of its processes fails it. The last line says what it took.
"""

import ctypes
import math
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
SETTINGS = ("LASTIN_", "GTEST_", "RC_PARAMS", "LD_LIBRARY_PATH", "OMPI_CC", "MPICH_CC")


def run(command: list[str]) -> int:
    """Adopts the test's orphans, such as agents, so that their CPU time counts too."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    test = subprocess.Popen(command)
    while (ended := os.wait())[0] != test.pid:
        pass
    return os.waitstatus_to_exitcode(ended[1])


def machine_s() -> tuple[float, float]:
    """For how long all cores together have been busy, and withheld by a hypervisor."""
    user, nice, system, _, _, irq, softirq, steal = (
        int(ticks) / os.sysconf("SC_CLK_TCK")
        for ticks in Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + irq + softirq, steal


def main(build: Path, name: str, command: list[str]) -> bool:
    reports = f"sanitizer-report.{name}"
    for report in build.glob(f"{reports}.*"):
        report.unlink()
    for tool, more in ("ASAN", ""), ("TSAN", ""), ("UBSAN", ":print_stacktrace=1"):
        options = f"{tool}_OPTIONS"
        os.environ[options] = f"{os.environ.get(options, '')}{more}:log_path={build / reports}"
    folder = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="t")
    os.chmod(folder, 0o1777)  # Some tests act as other users.

    began, before, machine_before = time.strftime("%T"), os.times(), machine_s()
    status = run(command)
    after = os.times()
    wall_s = max(after.elapsed - before.elapsed, 0.01)
    cpu_s = max(after.children_user + after.children_system, 0.01)
    busy, stolen = ((now - then) / wall_s for now, then in zip(machine_s(), machine_before))

    found = [report.read_text(errors="replace") for report in build.glob(f"{reports}.*")]
    passed = status == 0 and not any(found)
    if passed:
        subprocess.run(["chmod", "-fR", "u+rwX", folder])
        subprocess.run(["rm", "-rf", folder])
    else:
        settings = [f"{key}={value}" for key, value in os.environ.items()
                    if key.startswith(SETTINGS)]
        print(*found, f"{name} ended with status {status}, and {len(found)} sanitizer reports.",
              f"Its files are kept in {folder}", f"It ran as: {shlex.join(settings + command)}",
              sep="\n")
    print(f"\nTook: {name:40} {math.ceil(wall_s):6} {math.ceil(cpu_s):6} {began:>9} "
          f"{busy:10.1f} {stolen:12.2f}")
    return passed


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1]), sys.argv[2], sys.argv[3:]))
