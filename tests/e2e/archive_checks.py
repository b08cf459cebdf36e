"""The archive of `make dist` works as an installed tree, and on a machine as old as RHEL 8.

`make test-dist` runs this, after making the archive and the MPI libraries' folders.
"""

import errno
import json
import re
import struct
import tempfile
import urllib.request
from pathlib import Path

import pytest
from conftest import ROOT, json_lines
from test_install import (  # noqa: F401
    User, output, test_a_program_builds_with_pkg_config_and_catches_a_failed_run,
    test_a_project_in_plain_c_builds_with_find_package,
    test_an_outside_project_builds_with_find_package, test_it_records_a_run_and_explains_a_step,
    test_the_library_is_light_and_exports_only_its_api)

TOOLS = ROOT / "build-dist-x86_64" / "tools"
GLIBC = TOOLS / "x86_64-conda-linux-gnu" / "sysroot" / "lib64"
COMPILER = TOOLS / "bin" / "x86_64-conda-linux-gnu-gcc"
CHANNEL = "share/doc/lastin/examples/channel/channel.c"
LAST_CALL_OF_LINUX_4_18 = 334


@pytest.fixture(scope="module")
def user():
    archive = max(ROOT.glob("build/lastin-*-x86_64.tar.gz"), key=lambda file: file.stat().st_mtime)
    with tempfile.TemporaryDirectory() as name:
        output("tar", "-xf", archive, "-C", name)
        yield User(Path(name), Path(name, archive.name.removesuffix(".tar.gz")))


def old_kernel():
    """A seccomp program under which the system calls that came later do not exist."""
    load, jump_if_above, leave, fail, allow = 0x20, 0x25, 0x06, 0x0005_0000, 0x7fff_0000
    program = [(load, 0, 0, 0), (jump_if_above, 0, 1, LAST_CALL_OF_LINUX_4_18),
               (leave, 0, 0, fail | errno.ENOSYS), (leave, 0, 0, allow)]
    return b"".join(struct.pack("HBBI", *step) for step in program)


class OldMachine:
    """Has glibc 2.28, libgcc_s and the archive, and no other library or program. Nobody is root."""

    def __init__(self, lastin, prefix):
        self.lastin = lastin
        self.prefix = prefix
        (lastin.folder / "kernel").write_bytes(old_kernel())
        (lastin.folder / "passwd").write_text("user:x:1000:1000::/home:\n")

    def start(self, *command, mpi=None):
        shown = {self.prefix: "/opt/lastin", TOOLS / "lib/libgcc_s.so.1": "/lib64/libgcc_s.so.1",
                 self.lastin.folder / "passwd": "/etc/passwd", "/etc/hosts": "/etc/hosts",
                 "/sys": "/sys", **({mpi: mpi} if mpi else {}),
                 **{file: f"/lib64/{file.name}" for file in GLIBC.glob("*.so.*")
                    if not file.name.startswith("libgcc_s")}}
        with open(self.lastin.folder / "kernel") as kernel:
            return self.lastin.spawn(
                "bwrap", "--unshare-user", "--uid", 1000, "--gid", 1000, "--unshare-pid",
                "--die-with-parent", "--seccomp", kernel.fileno(), "--clearenv", "--proc", "/proc",
                "--dev", "/dev", "--tmpfs", "/tmp", "--bind", self.lastin.folder, "/home",
                *(word for pair in shown.items() for word in ("--ro-bind", *pair)),
                "--chdir", "/home", "--setenv", "HOME", "/home",
                "--setenv", "PATH", f"/opt/lastin/bin:{mpi}/bin", *command,
                pass_fds=[kernel.fileno()])

    def run(self, *command, **options):
        process = self.start(*command, **options)
        out, errors = process.communicate(timeout=120)
        assert process.returncode == 0, errors
        return out


@pytest.fixture
def old_machine(lastin, user):
    return OldMachine(lastin, user.prefix)


def check_storm(rows):
    [step] = json_lines(rows)
    assert step["last"] == [1]
    assert any(cause["node"] == 1 and "exchange_halo to mean_temperature" in cause["op"]
               for cause in step["causes"]), step


def test_it_needs_nothing_that_rhel_8_lacks_and_tells_nothing_of_this_machine(user):
    newest = {"GLIBC": (2, 28), "GCC": (7, 0, 0)}
    files = [file for file in user.prefix.rglob("*") if file.is_file()]
    assert not [file for file in files if bytes(ROOT / "build") in file.read_bytes()]
    binaries = [file for file in files if file.read_bytes().startswith(b"\x7fELF")]
    assert user.library in binaries
    for file in binaries:
        needs = output("readelf", "--version-info", file).partition("Version needs")[2]
        for library, version in re.findall(r"Name: (GLIBC|GCC)_([\d.]+)", needs):
            assert tuple(map(int, version.split("."))) <= newest[library], file
        assert "libstdc++" not in output("readelf", "--dynamic", file)


def test_the_old_machine_is_old(old_machine):
    (old_machine.lastin.folder / "age.c").write_text("""
        #include <gnu/libc-version.h>
        #include <stdio.h>
        #include <unistd.h>
        int main(void) {
          const int close_range = 436;
          syscall(close_range, 100, 100, 0);
          return printf("%s %m %d", gnu_get_libc_version(), getuid()) < 0;
        }""")
    output(COMPILER, "age.c", "-o", "age", cwd=old_machine.lastin.folder)
    assert old_machine.run("./age") == "2.28 Function not implemented 1000"


OPEN_MPI = ("mpirun", "--oversubscribe", "--bind-to", "none")
HYDRA = ("mpiexec.hydra", "-launcher", "fork")
INTEL = (*HYDRA, "-genv", "I_MPI_FABRICS", "shm")
STANDARD_ABI = ("-DMPI_ABI", "-lmpi_abi")


def record_channel(old_machine, name, flags, launcher):
    """Intel's package has no header, and MPICH's serves for it."""
    mpi = ROOT / f"build-{name}"
    output(COMPILER, "-O2", "-g", old_machine.prefix / CHANNEL, f"-I{mpi}/include",
           f"-I{ROOT}/build-mpich5/include", f"-L{mpi}/lib", f"-Wl,-rpath,{mpi}/lib", *flags,
           "-o", old_machine.lastin.folder / "channel")
    printed = old_machine.run("lastin", "mpi", "--", *launcher, "-n", 2, "./channel", mpi=mpi)
    assert "mean temperature 10.5750 C" in printed


@pytest.mark.parametrize("name, flags, launcher", [
    ("openmpi4", ["-lmpi"], (*OPEN_MPI, "--mca", "plm", "isolated")),
    # PMIx's default store fails in this sandbox, also without lastin.
    ("openmpi5", ["-lmpi"], (*OPEN_MPI, "--pmixmca", "gds", "hash")),
    ("mpich5", ["-lmpi"], HYDRA), ("mpich5", STANDARD_ABI, HYDRA), ("impi", ["-lmpi"], INTEL),
], ids=["Open MPI 4", "Open MPI 5", "MPICH 5", "standard ABI", "Intel MPI"])
def test_an_mpi_model_on_the_old_machine(old_machine, name, flags, launcher):
    record_channel(old_machine, name, flags, launcher)
    check_storm(old_machine.run("lastin", "why", "step", 120, "--json"))


def test_a_draft_of_the_standard_abi_runs_unharmed(old_machine):
    record_channel(old_machine, "impi", STANDARD_ABI, INTEL)
    assert old_machine.run("lastin", "runs", "--json") == ""


def test_a_replay_and_the_viewer_on_the_old_machine(old_machine):
    corrin = old_machine.prefix / "share/doc/lastin/examples/corrin/corrin.py"
    (old_machine.lastin.folder / "corrin.json").write_text(
        output(corrin, "--nodes", 4, "--steps", 10))
    assert json.loads(old_machine.run("lastin", "replay", "corrin.json", "--json"))["saved"] > 0
    server = old_machine.start("lastin", "serve", "--listen", "127.0.0.1:0", "--json")
    url = json.loads(server.stdout.readline())["token_url"]
    with urllib.request.urlopen(url.replace("/?", "/app.js?"), timeout=30) as page:
        assert b"createRoot" in page.read()


@pytest.mark.parametrize("library, launcher", [("openmpi", OPEN_MPI[1:]), ("mpich", ())])
def test_a_user_with_debians_older_libraries_and_a_module_that_has_its_own_sqlite(
        user, library, launcher):
    module = user.home / f"module-{library}"
    module.mkdir()
    (module / "libsqlite3.so.0").write_text("of no use to lastin")
    user.run(f"mpicc.{library}", "-O2", "-g", user.prefix / CHANNEL, "-o", library)
    user.run("lastin", "mpi", "--", f"mpirun.{library}", *launcher, "-n", 2, f"./{library}",
             LD_LIBRARY_PATH=str(module))
    check_storm(user.run("lastin", "why", "step", 120, "--json"))
