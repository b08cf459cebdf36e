"""The only tests that may not run, when, and why. Any other skip is a failure.

As a program, it prints those that are left out here. With --whole it fails if the machine is why.
"""

import fnmatch
import functools
import inspect
import os
import subprocess
import sys

SANITIZED = "under a sanitizer"
NO_ROOT = "without root"
NO_NAMESPACES = "where user namespaces are forbidden"

# A pattern matches FILE::FUNCTION, or "calls NAME" for a helper that the test's body calls.
LEFT_OUT = {
    SANITIZED: {
        # CMakeLists.txt has no test for a file that is left out whole.
        "known/*": "a known issue shows in the release build",
        "test_mpi_odd_waits.py::test_a_dump_that_*":
            "under AddressSanitizer later dumps get no samples, for a reason not yet known",
        "test_mpi_causes.py::test_mpi4py": "Python is not built with the sanitizer",
        "test_mpi_hangs.py::test_a_handler_that_*": "its handler makes unsafe calls on purpose",
        "test_batch_ends.py::test_so_does_a_rank_*": "two sanitizers cannot share a process",
        "test_mpi_cost.py::*": "it counts the instructions of an ordinary build",
        "test_runtime_cost.py::*": "a sanitizer has its own malloc",
        "test_mpi_states.py::test_python*": "Python is not built with the sanitizer",
        "test_replay.py::test_a_node_writes_no_log_*": "sanitizers hold on to freed memory",
        "test_serve.py::test_rankings_of_a_large_*": "sanitizers hold on to freed memory",
        "test_serve.py::test_many_barriers_*": "sanitizers hold on to freed memory",
        "test_serve.py::test_the_owner_is_known_*": "the check of types needs free descriptors",
        "test_replay_timing.py::*": "it judges a microsecond of an ordinary build",
        "test_replay.py::test_memory_cap_*": "sanitizers reserve terabytes of address space",
        "test_mpi_harmless.py::test_a_large_stack_limit_leaves_*":
            "sanitizers reserve terabytes of address space",
        "test_mpi_start_and_end.py::test_a_host_is_recorded_whose_*":
            "sanitizers reserve terabytes of address space",
        "test_sites.py::test_the_doctor_names_an_address_*":
            "sanitizers reserve terabytes of address space",
        "test_full_size.py::test_a_burst_*": "its root needs 800 MB even without one",
        "test_full_size.py::test_ends_on_one_clock_*": "its checks blur an op's end too much",
        "test_prefix.py::test_a_job_that_may_write_no_file_*":
            "ThreadSanitizer writes one before the program starts",
        "test_install.py::*": "a sanitized build is not for installing",
    },
    NO_ROOT: {
        "test_mpi_start_and_end.py::test_a_keeper_and_*": "it traces what it did not start",
        "test_lost_records.py::*_a_debugger_*": "it traces what it did not start",
        "test_prefix.py::test_another_user_*": "it acts as other users",
        "test_serve.py::test_another_user_*": "it acts as a second user",
        "test_start.py::test_another_user_*": "it acts as another user",
        "test_store_rules.py::test_another_user_*": "it gives a store to a second user",
        "calls mount_elsewhere": "only root may be able to open /dev/fuse",
    },
    NO_NAMESPACES: {
        "calls two_machines": "each machine is a network namespace",
        "test_operating.py::*": "its hosts and disks are namespaces",
        "test_mpi_slow_link.py::*": "each machine is a network namespace",
        "test_sites.py::*": "each machine is a network namespace",
        "test_store_rules.py::*_mount*": "it mounts a store in a namespace",
        "calls OtherMachine": "its name and boot are those of namespaces",
        "calls cluster": "each machine is a network namespace",
        "calls Cluster": "each machine is a network namespace",
        "test_history.py::test_real_processes": "each machine is a network namespace",
        "test_night.py::*": "each machine is a network namespace",
        "test_transport.py::test_a_node_in_another_*": "it runs a node in a user namespace",
        "test_serve.py::test_nobody_is_the_owner_*": "it serves from a user namespace",
    },
}


@functools.cache
def conditions():
    probe = subprocess.run(["unshare", "--map-root-user", "--net", "true"], capture_output=True)
    holds = {SANITIZED: os.environ.get("LASTIN_SANITIZER"), NO_ROOT: os.geteuid() != 0,
             NO_NAMESPACES: probe.returncode != 0}
    return [condition for condition in LEFT_OUT if holds[condition]]


def is_left_out(item):
    names = [f"{item.path.name}::{item.originalname}",
             *(f"calls {name}" for name in inspect.unwrap(item.function).__code__.co_names)]
    return any(fnmatch.filter(names, pattern)
               for condition in conditions() for pattern in LEFT_OUT[condition])


if __name__ == "__main__":
    for condition in conditions():
        for pattern, reason in LEFT_OUT[condition].items():
            print(f"Left out {condition}: {pattern}, since {reason}")
    sys.exit("--whole" in sys.argv and bool(set(conditions()) - {SANITIZED}))
