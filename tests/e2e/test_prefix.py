"""lastin is a prefix: the job keeps its arguments, files and settings, and runs wherever it can."""

import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import BUILD, LASTIN, ROOT, free_ports, wait_until
from live_run import SAMPLE_NODE, lockstep, start_collectors
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401

each_launcher = pytest.mark.parametrize("launcher", [["run", "-n", 1], ["mpi"]], ids=["run", "mpi"])
PRELOAD = BUILD / "lib" / "liblastin-mpi.so"


@each_launcher
def test_the_program_gets_its_arguments_as_they_were_given(lastin, launcher):
    words = ["a,b", "[64,64]", "[]", "[x]", "{}", "", "--", "\x1fx", "LD_PRELOAD=x.so",
             "--note=with LD_PRELOAD=x.so", "--export=NONE", "-envnone", "last"]
    assert lastin.run(*launcher, "--", "printf", r"%s\n", *words).stdout.split("\n")[:-1] == words


def test_a_wrapper_script_may_use_the_descriptors_that_shells_keep_for_it(lastin):
    wrapper = "exec " + " ".join(f"{number}>&1" for number in range(3, 10)) + '; "$0" 5'
    lastin.run("run", "-n", 2, "--", "sh", "-c", wrapper, SAMPLE_NODE)


def test_a_filter_of_the_jobs_output_may_finish_after_the_script(lastin):
    lastin.run("mpi", "--", "bash", "-c", "exec > >(sleep 2; sort > log) 2>&1; echo result")
    log = lastin.folder / "log"
    wait_until(lambda: log.exists() and log.read_text() == "result\n", what="the output")


def test_two_mpich_jobs_of_one_script_do_not_join_each_other(lastin):
    # One rank of each job never comes, so neither job can begin.
    job = ("mpirun.mpich -launcher fork -hosts 127.0.0.1,127.0.0.2 -n 2 "
           f"""sh -c '[ $PMI_RANK != $0 ] || exec "{SAMPLE_NODE}" 5'""")
    done = lastin.run("run", "--node-timeout", 4, "--", "sh", "-c", f"{job} 0 & {job} 1; wait",
                      env={**os.environ, "LASTIN_LISTEN": "127.0.0.1"})
    assert "total" not in done.stdout


def test_a_job_that_fails_after_its_last_collective_reads_failed(lastin, build):  # noqa: F811
    lastin.run("mpi", "--", "sh", "-c", '"$@"; "$@"; exit 3', "sh",
               *mpirun(MPICH, 2, build(MPICH, "lockstep.c"), 5), status=3)
    runs = sorted(lastin.json("runs"), key=lambda run: run["state"])
    assert [run["state"] for run in runs] == ["ended", "failed"] and "status 3" in runs[1]["note"]


@pytest.mark.parametrize("store", ["none", "off", "collectors"])
def test_the_job_runs_from_a_folder_that_cannot_be_written(lastin, build, store):  # noqa: F811
    flags = start_collectors(lastin) if store == "collectors" else ["--profile", "off"]
    done = lastin.run("mpi", *flags * (store != "none"), "--",
                      *mpirun(MPICH, 2, build(MPICH, "lockstep.c"), 5), cwd="/proc")
    assert done.stderr.count("not recording") == (store == "none"), done.stderr
    assert store != "collectors" or lastin.json("runs", *flags)[0]["saved"] > 0


def remote_shell(lastin, *login_variables):
    """In place of ssh. Like it, this passes on no variables."""
    shell = lastin.folder / "remote-shell"
    shell.write_text('#!/bin/sh\nshift\nexec env -i PATH="$PATH" HOME="$PWD" TMPDIR="$PWD" '
                     'ASAN_OPTIONS="$ASAN_OPTIONS" TSAN_OPTIONS="$TSAN_OPTIONS" '
                     f'{" ".join(login_variables)} sh -c "$*"\n')
    shell.chmod(0o700)
    return [*OPENMPI.launcher(), "--mca", "plm_rsh_agent", shell, "--host", "127.0.0.2", "-n", 1]


@pytest.mark.parametrize("file, line, flags", [
    ("tune", "-x OWN=4", ["--tune", "tune"]),
    (".openmpi/mca-params.conf", "-x OWN=4", []),
    (".openmpi/mca-params.conf", "mca_base_env_list = OWN=4", []),
    ("unused", "", ["--mca", "mca_base_env_list", "OWN=4"])])
def test_open_mpis_own_lists_of_variables_are_kept(lastin, monkeypatch, file, line, flags):
    monkeypatch.setenv("HOME", str(lastin.folder))
    (lastin.folder / ".openmpi").mkdir()
    (lastin.folder / file).write_text(line + "\n")
    done = lastin.run("mpi", "--", *remote_shell(lastin), *flags, "printenv", "OWN", "LD_PRELOAD")
    assert done.stdout.split() == ["4", str(PRELOAD)]


@pytest.mark.parametrize("exported", [True, False], ids=["exported", "in the command"])
def test_another_install_that_is_still_preloaded_gives_way(lastin, exported):
    other = "/opt/lastin-0.1/lib/liblastin-mpi.so:libm.so.6"
    if exported:
        done = lastin.run("mpi", "--", "printenv", "LD_PRELOAD", env={
            **os.environ, "LD_PRELOAD": other, "ASAN_OPTIONS": "verify_asan_link_order=0"})
    else:
        done = lastin.run("mpi", "--", "env", f"LD_PRELOAD={other}", "printenv", "LD_PRELOAD")
    assert set(done.stdout.strip().split(":")) == {str(PRELOAD), "libm.so.6"}


@pytest.mark.parametrize("order", ["$LD_PRELOAD:{}", "{}:$LD_PRELOAD"], ids=["last", "first"])
def test_another_install_that_a_script_preloads_does_no_harm(lastin, build, order):  # noqa: F811
    other = shutil.copy(PRELOAD, lastin.folder)
    for name in "liblastin-for-openmpi.so", "lastin-agent":
        (lastin.folder / name).symlink_to(PRELOAD.with_name(name))
    script = lastin.folder / "load.sh"
    script.write_text(f'LD_PRELOAD="{order.format(other)}" exec "$@"\n')
    lastin.run("mpi", "--", *mpirun(OPENMPI, 2, "sh", script, build(OPENMPI, "edges.c"), "steps"))
    assert [run["saved"] for run in lastin.json("runs")] == [20]


def test_hydra_passes_on_lastins_variables_when_told_to_pass_none(lastin):
    remote_shell(lastin)
    done = lastin.run("mpi", "--", *MPICH.launcher(), "-launcher", "rsh", "-launcher-exec",
                      lastin.folder / "remote-shell", "-localhost", "127.0.0.1", "-hosts",
                      "127.0.0.2", "-genvnone", "-n", 1, "/usr/bin/env")
    assert f"LD_PRELOAD={PRELOAD}\n" in done.stdout and "PYTEST_CURRENT_TEST" not in done.stdout


@pytest.mark.parametrize("variable, words, exported, tool", [
    ("NONE", [], "", ""), ("ALL", ["--export", "A=1"], "A=1,", ""),
    ("ALL", ["--export=ALL,LD_PRELOAD=libm.so.6"], "ALL,LD_PRELOAD=libm.so.6,", ":libm.so.6")])
def test_sruns_list_of_variables_gains_the_preload(lastin, variable, words, exported, tool):
    """slurm_checks.py has the real srun."""
    subprocess.run(["gcc", ROOT / "tests/launch/programs/srun.c", "-o", lastin.folder / "srun"],
                   check=True)
    (lastin.folder / "job.sh").write_text(f"./srun {' '.join(words)} model --export=NONE")
    done = lastin.run("mpi", "--", "sh", "job.sh", env={**os.environ, "SLURM_EXPORT_ENV": variable})
    assert done.stdout.split() == [
        f"{exported}ASAN_OPTIONS,LD_PRELOAD", f"{PRELOAD}{tool}", "--export=NONE"]


@pytest.mark.parametrize("variable, words, preloads", [
    ("NONE", "", "{}"), ("ALL", "--export=HOME", "{}"),
    ("ALL", "--export=LD_PRELOAD=librt.so.1", "{}:librt.so.1"),
    ("ALL", "--export=ALL,LD_PRELOAD=librt.so.1", "libm.so.6:{}"),
    ("ALL", "--export=LD_PRELOAD=librt.so.1 --export=HOME ocean :", "libm.so.6:{}:librt.so.1"),
    ("ALL", "--export=HOME,LD_PRELOAD", "libm.so.6:{}"), ("NONE", "--export=ALL", "libm.so.6:{}")])
def test_sruns_tasks_get_a_sites_preload_only_if_they_would_alone(
        lastin, variable, words, preloads):
    subprocess.run(["gcc", ROOT / "tests/launch/programs/srun.c", "-o", lastin.folder / "srun"],
                   check=True)
    script = f"LD_PRELOAD=libm.so.6:$LD_PRELOAD ./srun {words} model"
    (lastin.folder / "job.sh").write_text(script)
    done = lastin.run("mpi", "--", "sh", "job.sh", env={**os.environ, "SLURM_EXPORT_ENV": variable})
    assert done.stdout.split()[1] == preloads.format(PRELOAD)


def test_ranks_need_only_the_variables_that_srun_always_passes_on(lastin, build):  # noqa: F811
    forget = 'unset $(env | grep -Eo "^(OMPI_)?LASTIN_[A-Z_]*"); exec "$0" steps'
    lastin.run("mpi", "--run", "a", "--",
               *mpirun(OPENMPI, 2, "sh", "-c", forget, build(OPENMPI, "edges.c")))
    assert [(run["run"], run["saved"]) for run in lastin.json("runs")] == [("a", 20)]


def test_a_flag_beats_the_variable_of_another_hosts_login_shell(lastin):
    lastin.run("run", "--run", "flag", "--", *remote_shell(lastin, "LASTIN_RUN=login"),
               SAMPLE_NODE, 5)
    assert [run["run"] for run in lastin.json("runs")] == ["flag"]


def test_a_variable_stands_in_for_a_flag_that_is_not_given(lastin):
    given = {"LASTIN_TIE_US": "7", "LASTIN_NODE_TIMEOUT": "33", "LASTIN_FAN_IN": "010",
             "LASTIN_BUFFER_RECORDS": "9", "LASTIN_RUN": "night", "LASTIN_STORE": "elsewhere"}
    done = lastin.run("run", "-n", 1, "--buffer-records", 11, "--", "printenv", *list(given)[:4],
                      env={**os.environ, **given})
    assert list(map(float, done.stdout.split())) == [7, 33, 10, 11]
    assert [run["run"] for run in lastin.json("runs", "--store", "elsewhere")] == ["night"]
    assert len(lastin.json("runs", env={**os.environ, **given})) == 1
    assert "LASTIN_PROFILE" in lastin.refused(
        "run", "-n", 1, "--", "true", env={**os.environ, "LASTIN_PROFILE": "no"})


def test_runs_inside_a_job_do_not_take_its_name(lastin):
    lastin.run("run", "--run", "outer", "--", "sh", "-c", '"$@" && "$@"', "sh",
               LASTIN, "run", "-n", 1, "--", SAMPLE_NODE, 5)


@pytest.fixture
def open_folder(lastin):
    """With a copy of lastin that any user can run."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        lastin.folder = Path(name)
        lastin.folder.chmod(0o777)
        for file in LASTIN, PRELOAD:
            (lastin.folder / file.parent.name).mkdir()
            shutil.copy(file, lastin.folder / file.parent.name)
        yield


def as_user(lastin, user, *args, **options):
    process = lastin.spawn(lastin.folder / "bin" / "lastin", *args, user=user, group=user, umask=0,
                           extra_groups=[], **options)
    errors = process.communicate(timeout=120)[1]
    return process.returncode, errors


def test_another_user_records_into_a_groups_store(lastin, open_folder):
    workload = lastin.workload(lockstep(2, 5))
    for user in 64001, 64002:
        status, errors = as_user(lastin, user, "replay", workload)
        assert status == 0, errors
    assert [run["saved"] for run in lastin.json("runs")] == [5, 5]


def test_another_user_repairs_a_job_in_a_groups_store(lastin, open_folder):
    workload = lastin.workload(lockstep(2, 5))
    for user, run in (64001, "hers"), (64002, "mine"):
        assert as_user(lastin, user, "replay", workload, "--run", run)[0] == 0
    wait_until(lambda: not list(lastin.folder.glob("lastin-data/job-*/*.status")))
    [file] = lastin.folder.glob("lastin-data/job-*/collector-1.rows")
    file.unlink()
    assert as_user(lastin, 64002, "verify", "--repair", "--run", "mine") == (0, "")
    assert file.exists()


def test_another_user_with_few_processes_to_spare_runs_the_job(lastin, open_folder):
    status, errors = as_user(
        lastin, 40_000 + os.getpid() % 20_000, "mpi", "--", "sh", "-c",
        "sleep 0.1 | sleep 0.1 && exit 5",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (3, 3)))
    assert status == 5 and errors.count("not recording") == 1 and "ulimit -u" in errors


def test_another_user_can_start_all_the_threads_that_a_soft_limit_allows(lastin, open_folder):
    limit = 128 + 4 * os.cpu_count()
    script = ("import threading, time\n"
              f"for _ in range({limit - 1}):\n"
              "    threading.Thread(target=time.sleep, args=[60], daemon=True).start()")
    status, errors = as_user(
        lastin, 20_000 + os.getpid() % 20_000, "mpi", "--", sys.executable, "-c", script,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (limit, 2 * limit)))
    assert status == 0 and "not recording" not in errors, errors


def test_an_install_path_that_cannot_be_preloaded_is_named_and_the_job_runs(lastin):
    for file in LASTIN, PRELOAD:
        (lastin.folder / "a:b" / file.parent.name).mkdir(parents=True)
        shutil.copy(file, lastin.folder / "a:b" / file.parent.name)
    job = lastin.spawn(lastin.folder / "a:b/bin/lastin", "mpi", "--", "sh", "-c", "exit 5")
    [line] = job.communicate(timeout=60)[1].splitlines()
    assert job.returncode == 5 and "not recording" in line and "a:b" in line


@pytest.mark.parametrize("standing", [True, False], ids=["collectors", "folder"])
def test_a_taken_name_stops_no_job_under_a_bare_mpirun(lastin, standing):
    flags = start_collectors(lastin) if standing else []
    store = ({"LASTIN_COLLECTORS": flags[1], "LASTIN_KEY_FILE": str(flags[3])} if standing
             else {"LASTIN_STORE": "lastin-data", "LASTIN_PROGRAM": str(LASTIN)})
    for steps in 5, 7:
        job = lastin.spawn(*mpirun(MPICH, 2, SAMPLE_NODE, steps),
                           env={**os.environ, **store, "LASTIN_RUN": "night"})
        errors = job.communicate(timeout=60)[1]
        assert job.returncode == 0, errors
    assert [(run["run"], run["saved"]) for run in lastin.json("runs", *flags)] == [
        ("night", 5), ("night", 7)]


def test_a_run_with_no_barrier_and_no_launcher_reads_ended(lastin):
    store = {"LASTIN_STORE": "lastin-data", "LASTIN_PROGRAM": str(LASTIN)}
    job = lastin.spawn(*mpirun(MPICH, 2, BUILD / "bin" / "signalled_node", "no-barrier"),
                       env={**os.environ, **store})
    assert job.wait(60) == 0
    wait_until(lambda: [run["state"] for run in lastin.json("runs", status=None)] == ["ended"])


@pytest.mark.parametrize("seconds", [0.1, 6])
def test_host_0_gives_the_status_of_a_node_that_fails_after_its_own_have_ended(lastin, seconds):
    hosts, key = ",".join(f"127.0.0.1:{port}" for port in free_ports(2)), lastin.key_file()
    os.mkfifo(lastin.folder / "alive")
    script = '"$0" 5; [ $LASTIN_NODE = 0 ] && exec true > alive; cat alive; sleep $1; exit 7'
    launchers = [lastin.start("run", "-n", 2, "--hosts", hosts, "--host-index", index, "--key-file",
                              key, "--", "sh", "-c", script, SAMPLE_NODE, seconds)
                 for index in range(2)]
    assert [one.wait(60) for one in launchers] == [7, 7]


def test_what_a_node_leaves_in_a_group_of_its_own_outlives_a_clean_end(lastin):
    script = """timeout 60 sh -c 'touch begun; until [ -e go ]; do sleep 0.05; done; touch packed' \
        > /dev/null 2>&1 &
        until [ -e begun ]; do sleep 0.05; done"""
    lastin.run("run", "-n", 1, "--", "sh", "-c", script)
    (lastin.folder / "go").touch()
    wait_until((lastin.folder / "packed").exists, 10)


def test_hosts_in_different_folders_do_not_share_the_default_store(lastin):
    hosts, key = ",".join(f"127.0.0.1:{port}" for port in free_ports(2)), lastin.key_file()
    launchers = []
    for index in "01":
        (lastin.folder / index).mkdir()
        launchers.append(lastin.start("run", "-n", 2, "--hosts", hosts, "--host-index", index,
                                      "--key-file", key, "--", "true", cwd=lastin.folder / index))
    assert all(one.wait(60) == 2 and "another folder" in one.stderr.read() for one in launchers)


@each_launcher
@pytest.mark.parametrize("path, program", [
    ("/usr/bin:", "model"), (":/usr/bin", "model"), ("", "model"), (None, "true")])
def test_a_program_is_found_wherever_exec_finds_it(lastin, launcher, path, program):
    (lastin.folder / "model").symlink_to("/bin/true")
    variables = {name: value for name, value in {**os.environ, "PATH": path}.items()
                 if value is not None}
    lastin.run(*launcher, "--", program, env=variables)


@pytest.mark.parametrize("standing", [True, False], ids=["collectors", "folder"])
def test_a_job_that_may_write_no_file_runs_and_keeps_its_signal(lastin, standing):
    flags = start_collectors(lastin) if standing else []
    done = lastin.run(
        "mpi", *flags, "--", "sh", "-c", "ulimit -c 0; echo ran; echo > file", status=None,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)))
    assert (done.stdout, done.returncode) == ("ran\n", 128 + signal.SIGXFSZ), done.stderr
