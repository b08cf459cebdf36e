"""A job that runs alone runs under lastin, with the same output, and is recorded.

Debian's two MPI libraries are always tried. LASTIN_MPI_PREFIXES adds others, as a list of folders
like PATH, each with bin/mpicc, bin/mpirun and lib/libmpi.so.
"""

import functools
import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

from conftest import BUILD, ROOT, wait_until
from mpi_programs import SANITIZER, sanitizer_options  # noqa: F401

SOURCES = ROOT / "tests" / "mpi_neighbours"
PRELOAD = BUILD / "lib" / "liblastin-mpi.so"
SHARED = ("-shared", "-fPIC")


def output(*command):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


@dataclass(frozen=True)
class Mpi:
    name: str
    tool: str  # A pattern for the paths of its commands.
    file: Path

    @functools.cached_property
    def is_open_mpi(self):
        return "ompi_mpi_comm_world" in output("nm", "-D", self.file)

    def launcher(self):
        own = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
        return [self.tool.format("mpirun"), *own * self.is_open_mpi]


def debian(name, file):
    return Mpi(name, "{}." + name, Path(output("gcc", f"-print-file-name={file}").strip()))


DEBIAN = [debian("openmpi", "libmpi.so.40"), debian("mpich", "libmpich.so.12")]
LIBRARIES = DEBIAN + [
    Mpi(Path(prefix).name, prefix + "/bin/{}", Path(prefix, "lib", "libmpi.so"))
    for prefix in os.environ.get("LASTIN_MPI_PREFIXES", "").split(":") if prefix]
OPENMPI, MPICH = DEBIAN


def each(libraries):
    return pytest.mark.parametrize("mpi", libraries, ids=lambda one: one.name)


@pytest.fixture(scope="session")
def build(tmp_path_factory):
    """A sanitized probe needs a sanitized program. Without `mpi` no MPI library is linked."""
    @functools.cache
    def built(mpi, source, *flags, name=None, sanitizer=SANITIZER):
        file = tmp_path_factory.mktemp("neighbour") / (name or Path(source).stem)
        compiler = "mpicc" if source.endswith(".c") else "mpif90"
        checks = [f"-fsanitize={sanitizer}"] if sanitizer else []
        output(mpi.tool.format(compiler) if mpi else "gcc", "-O1", "-g", "-w", "-fno-inline",
               "-D_GNU_SOURCE", *checks, SOURCES / source, "-o", file, *flags)
        return file
    return built


@pytest.fixture
def tool(build):
    return lambda mpi, *flags: build(
        mpi, "tool.c", *SHARED, "-Wl,--no-as-needed", *flags, name="libtool.so", sanitizer="")


def run_alone(lastin, *command):
    job = lastin.spawn(*command)
    out, errors = job.communicate(timeout=120)
    assert job.returncode == 0, errors
    return out


def check_recorded(lastin):
    """Each collective once, and the late one at the program's own call."""
    assert [(row["barrier"], row["saved"]) for row in lastin.json("barriers")
            if row["barrier"] != "step"] == [("world", 20)]
    [late] = lastin.json("why", "world", 15)
    assert late["last"] == [1]
    assert any(re.search(r"\bsolve:\d+", link["op"]) for link in late["chain"]), late


def check_unharmed(lastin, mpi, *arguments):
    """Returns what the job prints, which is the same with lastin and without."""
    command = [*mpi.launcher(), "-n", 2, *arguments]
    alone = run_alone(lastin, *command)
    profiled = lastin.run("mpi", "--", *command)
    closing = (r"(?m)^lastin: \d.* took .*\n(lastin: these steps may not be the model's: .*\n)?"
               r"(lastin: (the|no) .*\n){3}lastin: for more: .*\n\Z")
    assert profiled.stdout == alone and "lastin" not in re.sub(closing, "", profiled.stderr)
    check_recorded(lastin)
    return alone


def test_the_preloaded_library_needs_only_libc_and_exports_no_mpi_name():
    assert re.findall(r"NEEDED.*\[(.*)\]", output("readelf", "--dynamic", PRELOAD)) == ["libc.so.6"]
    for probe in PRELOAD.parent.glob("liblastin-for-*.so"):
        needed = re.findall(r"NEEDED.*\[(.*)\]", output("readelf", "--dynamic", probe))
        assert [name for name in needed if not name.startswith("ld-linux")] == ["libc.so.6"]
    exports = output("nm", "-D", "--defined-only", "-j", PRELOAD).split()
    assert {name for name in exports if not name.startswith("lastin_")} == {
        "__asan_default_options", "__gmon_start__",
        "mca_base_var_process_env_list", "mca_base_var_process_env_list_from_file"}


@each(LIBRARIES)
@pytest.mark.parametrize("flags", [
    "-Wl,-z,lazy", "-Wl,-z,now,-z,relro", "-fno-plt", "-fno-pie -no-pie", "-pg"])
def test_however_calls_are_bound_only_the_librarys_own_are_found(lastin, build, mpi, flags):
    printed = check_unharmed(lastin, mpi, build(mpi, "model.c", *flags.split()))
    assert "total 380" in printed
    assert not mpi.is_open_mpi or "by weak reference 0, by dlsym 0" in printed


@each(LIBRARIES)
@pytest.mark.parametrize("flags", [(), ("-DEARLY",)], ids=["in main", "in a constructor"])
def test_an_extension_that_brings_mpi_with_it(lastin, build, mpi, flags):
    extension = build(mpi, "model.c", *SHARED, *flags)
    assert "total 380" in check_unharmed(lastin, mpi, build(None, "host.c"), extension)


def test_a_linked_library_that_starts_mpi_before_main(lastin, build):
    model = build(OPENMPI, "model.c", *SHARED, "-DEARLY")
    host = build(None, "host.c", "-Wl,--no-as-needed", model)
    assert "total 380" in check_unharmed(lastin, OPENMPI, host, model)


@each(LIBRARIES)
def test_calls_through_a_handle_to_a_library_of_any_name(lastin, build, mpi):
    renamed = lastin.folder / "libsite.so.1"
    renamed.symlink_to(mpi.file)
    program = build(mpi, "by_handle.c", "-Wl,--as-needed")
    assert "libmpi" not in output("readelf", "--dynamic", program)
    printed = check_unharmed(lastin, mpi, "env", f"LD_LIBRARY_PATH={mpi.file.parent}", program,
                             renamed)
    assert "before 0" in printed


TOOL_REPORT = r"tool: (19|20) allreduces from model, 0 barriers, 1 rank queries"
each_tool = pytest.mark.parametrize("kind", [(), ("-DBOTH_NAMES",)], ids=["plain", "both names"])


@each(LIBRARIES)
@each_tool
def test_a_linked_tool(lastin, build, tool, mpi, kind):
    program = build(mpi, "model.c", tool(mpi, *kind))
    assert re.search(TOOL_REPORT, check_unharmed(lastin, mpi, program))


@each(DEBIAN)
@each_tool
@pytest.mark.parametrize("order", ["{tool}:$LD_PRELOAD", "$LD_PRELOAD:{tool}"],
                         ids=["first", "last"])
def test_a_preloaded_tool(lastin, build, tool, mpi, kind, order):
    script = lastin.folder / "with-tool"
    script.write_text(f'export LD_PRELOAD={order.format(tool=tool(mpi, *kind))}; exec "$@"')
    printed = check_unharmed(lastin, mpi, "sh", script, build(mpi, "model.c"))
    assert re.search(TOOL_REPORT, printed)


@pytest.mark.parametrize("mpi, words", [
    (OPENMPI, "-x LD_PRELOAD={}"), (MPICH, "-env LD_PRELOAD {}"),
    (MPICH, "env LD_PRELOAD={}"), (MPICH, "--genv LD_PRELOAD {}"),
    (MPICH, "-genvlist PATH,TSAN_OPTIONS,UCX_MEM_EVENTS -genv LD_PRELOAD={}")],
    ids=["-x", "-env", "env", "--genv", "-genvlist"])
def test_a_tool_preloaded_on_the_launchers_command_line(lastin, build, tool, mpi, words):
    printed = check_unharmed(lastin, mpi, *words.format(tool(mpi)).split(), build(mpi, "model.c"))
    assert re.search(TOOL_REPORT, printed)


@each(DEBIAN)
@pytest.mark.parametrize("binding", ["mpif_h", "mpi_module", "mpi_f08_module"])
def test_fortran_beside_a_tool(lastin, build, tool, mpi, binding):
    program = build(mpi, "model.F90", f"-D{binding}", "-Wl,--no-as-needed",
                    tool(mpi, "-DBOTH_NAMES"))
    printed = check_unharmed(lastin, mpi, program)
    assert "total 380" in printed and "tool: 20 allreduces" in printed


@pytest.mark.parametrize("flags, words", [
    ((), ("env", "ASAN_OPTIONS=detect_leaks=0")), (("-DOWN_ASAN_DEFAULTS",), ())],
    ids=["options in the job", "options in the program"])
def test_a_sanitized_program(lastin, build, monkeypatch, flags, words):
    monkeypatch.delenv("ASAN_OPTIONS")
    program = build(OPENMPI, "model.c", *flags, sanitizer=SANITIZER or "address")
    assert "total 380" in check_unharmed(lastin, OPENMPI, *words, program)


def test_a_plugin_that_needs_a_newer_cxx_runtime(lastin, build, monkeypatch):
    monkeypatch.setenv("HWLOC_PLUGINS_PATH", str(lastin.folder))  # They bring the system's runtime.
    runtime = build(None, "newer_runtime.c", *SHARED, "-DRUNTIME", "-Wl,-soname,libstdc++.so.6",
                    name="libstdc++.so.6", sanitizer="")
    plugin = build(None, "newer_runtime.c", *SHARED, runtime, f"-Wl,-rpath,{runtime.parent}",
                   sanitizer="")
    printed = check_unharmed(lastin, MPICH, build(MPICH, "model.c"), plugin)
    # UBSan brings the system's runtime itself.
    assert ("plugin loaded" in printed) == ("undefined" not in SANITIZER)


@pytest.mark.parametrize("flags, advice", [
    (("-Wl,--hash-style=gnu",), "has the ABI of neither"),
    (("-Wl,--hash-style=sysv,-z,noseparate-code",), "has the ABI of neither"),
    (("-DSERIAL",), "no MPI call was intercepted")],
    ids=["unknown", "unknown, old linker", "serial"])
def test_a_library_that_cannot_be_profiled_gets_its_calls(lastin, build, flags, advice):
    library = build(None, "odd_mpi.c", *SHARED, *flags)
    done = lastin.run("mpi", "--", build(None, "odd_mpi.c", "-DPROGRAM", library))
    assert done.stdout == "1 2 3 4 5 6 7 8 9 10 11 12\n" and advice in done.stderr


def remote_shell(lastin):
    """In place of ssh. Like it, this passes on no variables."""
    shell = lastin.folder / "remote-shell"
    shell.write_text(
        '#!/bin/sh\nshift\nexec env -i PATH="$PATH" HOME="$PWD" TMPDIR="$PWD" sh -c "$*"\n')
    shell.chmod(0o700)
    return shell


@each([one for one in LIBRARIES if one.is_open_mpi])
@pytest.mark.parametrize("own", [("-x", "OWN"), ()], ids=["beside -x", "beside a list"])
def test_open_mpi_passes_the_variables_to_other_hosts(lastin, monkeypatch, mpi, own):
    monkeypatch.setenv("OWN", "1")
    if not own:
        monkeypatch.setenv("OMPI_MCA_mca_base_env_list", "OWN")
    shell = remote_shell(lastin)
    lastin.run("mpi", "--", *mpi.launcher(), "--mca", "plm_rsh_agent", shell, *own,
               "--host", "127.0.0.2", "-n", 1, "sh", "-c", "env -0 > first", ":",
               "--host", "127.0.0.2", "-n", 1, "sh", "-c", "env -0 > second")
    first, second = (
        dict(entry.split("=", 1) for entry in (lastin.folder / name).read_text().split("\0")[:-1])
        for name in ("first", "second"))
    assert first["OWN"] == "1"
    for variables in first, second:
        assert "PYTEST_CURRENT_TEST" not in variables
        assert variables["LD_PRELOAD"] == str(PRELOAD)
        assert variables["ASAN_OPTIONS"].startswith("verify_asan_link_order=0")
        assert any(name.endswith("LASTIN_KEY_FILE") for name in variables)


@each([one for one in LIBRARIES if one.is_open_mpi])
@pytest.mark.parametrize("flags", [("--tune", "tune"),
                                   ("--mca", "mca_base_env_list", "LD_PRELOAD=libm.so.6")],
                         ids=["tune", "list"])
def test_open_mpi_keeps_a_preload_from_its_own_lists(lastin, mpi, flags):
    (lastin.folder / "tune").write_text("-x LD_PRELOAD=libm.so.6\n")
    (lastin.folder / "job.sh").write_text(
        " ".join([*mpi.launcher(), *flags, "-n 1 printenv LD_PRELOAD"]))
    done = lastin.run("mpi", "--", "sh", "job.sh")
    assert done.stdout == f"{PRELOAD}:libm.so.6\n"


@each([one for one in LIBRARIES if one.is_open_mpi])
def test_open_mpi_forwards_the_variables_that_it_does_alone(lastin, monkeypatch, mpi):
    monkeypatch.setenv("HOME", str(lastin.folder))
    monkeypatch.setenv("MODEL_THREADS", "4")
    (lastin.folder / ".pmix").mkdir()
    (lastin.folder / ".pmix" / "mca-params.conf").write_text(
        "pmdl_ompi_include_envars = OMPI_*,OPAL_*,MODEL_*\n")
    job = [*mpi.launcher(), "--mca", "plm_rsh_agent", remote_shell(lastin), "--host", "127.0.0.2",
           "-n", 1, "sh", "-c", "echo $MODEL_THREADS"]
    assert lastin.run("mpi", "--", *job).stdout == run_alone(lastin, *job)


@each([one for one in LIBRARIES if one.is_open_mpi])
@pytest.mark.fault
@pytest.mark.parametrize("source", ["survivors.c", "hung_survivors.c"], ids=["plain", "hung"])
def test_a_ranks_death_brings_no_errors_from_lastins_calls(lastin, build, mpi, source):
    """Open MPI 5 lets the others go on, though it may then hang as it ends, also alone."""
    tolerant = " 4." not in output(mpi.launcher()[0], "--version")
    with open(lastin.folder / "errors", "w") as errors:
        job = lastin.start("mpi", "--", *mpi.launcher(), *["--with-ft", "ulfm"] * tolerant, "--mca",
                           "pml", "ob1", "-n", 3, build(mpi, source), stderr=errors)
    wait_until(lambda: '"failed"' in lastin.run("runs", "--json", status=None).stdout
               or job.poll() is not None, 60)
    job.terminate()
    assert "NBC" not in (lastin.folder / "errors").read_text()
