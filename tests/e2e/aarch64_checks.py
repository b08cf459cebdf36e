"""lastin records on aarch64, and this machine's lastin reads the same from its store.

`make test-aarch64` runs this. One emulated machine, with a real kernel, makes all the runs. It has
no network and no disk, and prints its files when it has done.
"""

import base64
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import ROOT, Lastin
from test_install import output

DEBIAN = ROOT / "build-arm64-root"
# It has bin/ and lib/, and may be an unpacked archive.
PREFIX = Path(os.environ.get("LASTIN_AARCH64", ROOT / "build-aarch64"))
PROGRAMS = {
    "channel": [ROOT / "examples/channel/channel.c"],
    "states": [ROOT / "tests/mpi/programs/states.c"],
    "paths": [ROOT / "tests/mpi_neighbours/paths.c"],
    "signed_paths": [ROOT / "tests/mpi_neighbours/paths.c", "-mbranch-protection=standard"],
    "threads": [ROOT / "examples/threads/threads.c", "-llastin"],
}
MPI = "mpi --run {} -- mpiexec.hydra -launcher fork -hosts 127.0.0.1 -n 2 /programs/"
RUNS = {
    "channel": MPI + "channel", "paths": MPI + "paths", "signed_paths": MPI + "signed_paths",
    "sleep": MPI + "states sleep 21 500", "array": MPI + "states array 21 500",
    "threads": "run --run {} -n 3 -- /programs/threads 10",
}
INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
export PATH=/lastin/bin:/bin:/usr/bin LD_LIBRARY_PATH=/lastin/lib
mkdir -p /proc /sys /dev /tmp /home
mount -t proc none /proc; mount -t sysfs none /sys; mount -t devtmpfs none /dev
mkdir /dev/shm; ip link set lo up; hostname localhost; cd /home
{runs}
lastin list step --chains --json --run channel >channel.json
echo "== files"; tar -cz . | base64; echo "== files"
poweroff -f
"""


def fill(root):
    for folder in "lib", "usr/lib":
        shutil.copytree(DEBIAN / folder / "aarch64-linux-gnu", root / folder / "aarch64-linux-gnu",
                        symlinks=True, ignore=shutil.ignore_patterns("*.a", "gconv", "perl*"))
    for file in ("lib/ld-linux-aarch64.so.1", "bin/busybox", "usr/bin/mpiexec.hydra",
                 "usr/bin/hydra_pmi_proxy"):
        (root / file).parent.mkdir(exist_ok=True)
        shutil.copy(DEBIAN / file, root / file)
    for folder in "bin", "lib":
        shutil.copytree(PREFIX / folder, root / "lastin" / folder, symlinks=True)
    for folder in "programs", "etc":
        (root / folder).mkdir()
    for name, words in PROGRAMS.items():
        output("aarch64-linux-gnu-gcc", f"--sysroot={DEBIAN}", "-O2", "-g", f"-I{ROOT}/include",
               f"-I{DEBIAN}/usr/include/aarch64-linux-gnu/mpich", f"-L{PREFIX}/lib", *words,
               "-lmpich", "-Wl,--as-needed,--allow-shlib-undefined", "-o", root / "programs" / name)
    (root / "etc/hosts").write_text("127.0.0.1 localhost\n")
    (root / "etc/passwd").write_text("root:x:0:0::/home:\n")
    (root / "init").write_text(INIT.format(
        runs="\n".join(f"lastin {command.format(name)}" for name, command in RUNS.items())))
    (root / "init").chmod(0o755)


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    root, home = tmp_path_factory.mktemp("root"), tmp_path_factory.mktemp("home")
    fill(root)
    image = root.with_suffix(".cpio")
    output("sh", "-c", f"find . | cpio --quiet -o -H newc >'{image}'", cwd=root)
    shutil.rmtree(root)
    console = output(
        "qemu-system-aarch64", "-machine", "virt", "-cpu", "max,pauth-impdef=on", "-smp", 4,
        "-m", "4G", "-nographic", "-nic", "none", "-no-reboot", "-initrd", image,
        "-kernel", next(DEBIAN.glob("boot/vmlinuz-*")), "-append", "quiet loglevel=0 panic=-1",
        stdin=subprocess.DEVNULL)
    image.unlink()
    log, files, _ = console.split("== files")
    print(log)
    subprocess.run(["tar", "-xz", "-C", home], input=base64.b64decode(files), check=True)
    return Lastin(home)


def stack_of(record, rank):
    return [frame["function"] for cause in record["causes"] if cause["node"] == rank
            for frame in cause["stack"]]


def test_both_processors_read_the_same(recorded):
    recorded.run("verify")
    listed = recorded.run("list", "step", "--chains", "--json", "--run", "channel").stdout
    assert listed.count("\n") == 200
    assert listed == (recorded.folder / "channel.json").read_text()


def test_the_stack_of_a_running_rank(recorded):
    [storm] = recorded.json("why", "step", 120, "--run", "channel")
    assert storm["last"] == [1] and "convective_adjustment" in stack_of(storm, 1), storm


@pytest.mark.parametrize("run, functions", [
    ("sleep", ["in_sleep", "main"]), ("array", ["with_array", "in_array", "main"])])
def test_the_stack_of_a_blocked_rank(recorded, run, functions):
    [late] = recorded.json("why", "world", 20, "--run", run)
    assert [name for name in stack_of(late, 1) if name in functions] == functions, late


@pytest.mark.parametrize("run", ["paths", "signed_paths"])
def test_call_paths_that_differ_only_far_up_the_stack(recorded, run):
    calls = [row["call"] for row in recorded.json("list", "world", "--run", run)]
    assert [call.split(" > ")[1].split(":")[0] for call in calls] == ["east", "west", "west"] * 10


def test_a_program_on_the_c_api(recorded):
    assert recorded.json("why", "step", 9, "--run", "threads")[0]["state"] == "saved"
