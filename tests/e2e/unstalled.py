"""For tests of one long delay, which only as long a stall of the machine can spoil."""

import shutil

from scripts import machine_stalls


def unstalled(lastin, limit_s, run_job):
    """A job is void, and its record is not read, if a hypervisor took a core for that long."""
    for _ in range(10):
        with machine_stalls.watching() as stalls:
            result = run_job()
        if all(stall.core is None or stall.length_s < limit_s for stall in stalls):
            return result
        shutil.rmtree(lastin.folder / "lastin-data")
    raise AssertionError(f"the machine stalls too much: {stalls}")
