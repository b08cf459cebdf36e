"""A one-machine store: shared, copied, read-only, damaged, and as an earlier version wrote it."""

import gzip
import os
import re
import shutil
import sqlite3
import subprocess
import tarfile
from contextlib import closing

import pytest
from conftest import LASTIN, ROOT, json_lines, wait_until
from corrections import corrected
from live_run import family, is_gone, lockstep, saved, wait_for_saved
from standing import RATE, finish_cleanly, flip_bits, listing, record, start_load

FIXTURES = ROOT / "tests" / "fixtures"


def disk(lastin, slot):
    return lastin.folder / "lastin-data" / f"collector-{slot}" / "store.db"


def test_a_second_recording_takes_over_when_the_first_ends(lastin):
    first = start_load(lastin, "--run", "first")
    wait_for_saved(lastin, 1, "--run", "first")
    second = start_load(lastin, "--run", "second", "--readers", 2)
    wait_for_saved(lastin, 1, "--run", "second")
    children = family(first) + family(second)
    finish_cleanly(first)
    wait_for_saved(lastin, saved(lastin, "--run", "second") + RATE // 2, "--run", "second")
    finish_cleanly(second)
    assert len(children) == 6 and all(map(is_gone, children))
    lastin.run("verify")


def test_collectors_die_with_their_launcher_and_leave_what_was_saved(lastin):
    load = start_load(lastin)
    wait_for_saved(lastin, RATE)
    before = listing(lastin)
    children = family(load)
    load.kill()
    wait_until(lambda: all(map(is_gone, children)))
    assert listing(lastin)[:len(before)] == before
    lastin.run("verify", "--repair")


def test_a_folder_that_another_machine_is_recording_into_is_left_alone(lastin):
    load = start_load(lastin)
    wait_for_saved(lastin, 1)
    store = lastin.folder / "lastin-data"
    (store / "machine").write_text("boot-another compute7\n")
    workload = lastin.workload({"nodes": 1, "steps": 1, "barriers": {"step": "all"},
                                "ops": [{"name": "a", "us": 1, "arrive": "step"}]})
    assert "being recorded into on compute7" in lastin.refused("runs")
    # A second run leaves those disks alone too, and has collectors of its own.
    lastin.run("replay", workload, "--run", "beside")
    assert len(list(store.glob("job-*/*.rows"))) == 3
    assert lastin.json("why", "step", 0, "--run", "beside")[0]["state"] == "saved"
    assert "being recorded into on compute7" in lastin.refused("list", "step", status=3)
    children = family(load)
    load.kill()
    load.wait()
    wait_until(lambda: all(map(is_gone, children)))
    # As after a restart or a copy: the name is another's, and nobody holds the folder.
    readers = [lastin.start("list", "step", "--json") for _ in range(8)]
    outputs = [reader.communicate()[0] for reader in readers]
    assert all(outputs) and [reader.returncode for reader in readers] == [0] * 8
    lastin.run("replay", workload)


def test_a_single_copy_is_copied_before_it_is_called_saved(lastin):
    record(lastin, "--run", "early", generations=10)
    shutil.copytree(lastin.folder / "lastin-data", lastin.folder / "old")
    record(lastin)
    before = listing(lastin, "--run", "load")
    for slot in 1, 2:
        shutil.copy(lastin.folder / "old" / f"collector-{slot}" / "store.db", disk(lastin, slot))
    assert listing(lastin, "--run", "load") == before
    shutil.rmtree(disk(lastin, 0).parent)
    assert listing(lastin, "--run", "load") == before


@pytest.mark.parametrize("side_files", [True, False])
def test_a_read_only_copy_opens(lastin, side_files):
    record(lastin)
    copy = lastin.folder / "a copy? #1 ü"
    ignored = ["key"] if side_files else ["key", "*-wal", "*-shm"]
    shutil.copytree(lastin.folder / "lastin-data", copy, ignore=shutil.ignore_patterns(*ignored))
    for path in [copy, *copy.rglob("*")]:
        path.chmod(0o555 if path.is_dir() else 0o444)
    before = sorted(copy.rglob("*"))
    # Root may write anywhere until it gives that up.
    as_user = ["setpriv", "--bounding-set", "-dac_override"] if os.geteuid() == 0 else []
    reader = lastin.spawn(*as_user, LASTIN, "list", "step", "--chains", "--json", "--store", copy)
    out, err = reader.communicate()
    assert not err and out.splitlines() == listing(lastin)
    assert sorted(copy.rglob("*")) == before


def test_damage_is_reported_as_damage_and_repaired(lastin):
    record(lastin, generations=6000)
    before = listing(lastin)
    size = disk(lastin, 0).stat().st_size
    flip_bits(disk(lastin, 0), 40, seed=3, start=size // 2)
    assert listing(lastin) == before
    [row] = json_lines(lastin.run("verify", "--json", status=1).stdout)
    assert (row["copies"], [flaw["kind"] for flaw in row["flaws"]]) == (2, ["damaged"])
    lastin.run("verify", "--repair")
    lastin.run("verify")

    for slot in range(3):
        with closing(sqlite3.connect(disk(lastin, slot))) as db, db:
            db.execute("DELETE FROM rows WHERE key = (SELECT min(key) FROM rows)")
    assert "damaged" in lastin.refused("why", "step", 0, status=3)


@pytest.mark.parametrize("tables", ["R", "L", "RL"])
@pytest.mark.parametrize("harm", ["DELETE FROM rows", "UPDATE rows SET value = zeroblob(40)"])
def test_a_run_outlives_the_rows_that_name_it_on_every_disk(lastin, tables, harm):
    record(lastin, "--run", "night", generations=100)
    lastin.run("verify", "--repair")
    before = listing(lastin, "--run", "night")
    for slot in range(3):
        with closing(sqlite3.connect(disk(lastin, slot))) as db, db:
            db.execute(f"{harm} WHERE instr(?, CAST(substr(key, 1, 1) AS TEXT))", [tables])
    lastin.run("verify", status=1)
    lastin.run("verify", "--repair")
    assert listing(lastin, "--run", "night") == before


@pytest.mark.parametrize("table, name", [(b"R", r"of run (@\w+) "),
                                         (b"L", r"of a barrier of run (lost) ")])
def test_a_name_that_every_disk_has_lost_fails_verify_until_its_run_is_deleted(lastin, table, name):
    def lose(slot):
        with closing(sqlite3.connect(disk(lastin, slot))) as db, db:
            db.executemany("DELETE FROM rows WHERE key = ?", keys)

    record(lastin, "--run", "lost", generations=100)
    lastin.run("verify", "--repair")
    with closing(sqlite3.connect(disk(lastin, 0))) as db:
        keys = [row for row in db.execute("SELECT key FROM rows") if row[0][:1].upper() == table]
    record(lastin, "--run", "kept", generations=100)
    lose(0), lose(1)
    lastin.run("verify", "--repair")
    lose(0), lose(1), lose(2)
    for flags in [], ["--repair"]:
        run = re.search(name, lastin.refused("verify", *flags, status=1))[1]
    lastin.run("verify", "--run", "kept")
    lastin.run("delete", "--run", run)
    lastin.run("verify")
    assert [row["run"] for row in lastin.json("runs")] == ["kept"]


def test_disks_that_have_all_lost_their_first_page_are_repaired(lastin):
    record(lastin, generations=100)
    before = listing(lastin)
    for slot in range(3):
        with disk(lastin, slot).open("r+b") as file:
            file.write(bytes(4096))
    lastin.run("verify", "--repair")
    assert listing(lastin) == before


def test_disks_of_which_nothing_can_be_read_do_not_pass_for_an_empty_store(lastin):
    record(lastin, generations=100)
    for slot in range(3):
        disk(lastin, slot).write_bytes(b"x" * disk(lastin, slot).stat().st_size)
        disk(lastin, slot).with_suffix(".db-wal").unlink(missing_ok=True)
    assert lastin.run("verify", "--repair", status=None).returncode != 0
    assert "damaged.db" in lastin.refused("verify", status=1)


def test_deleting_a_run_gives_its_space_back_and_leaves_the_others(lastin):
    record(lastin, "--run", "kept", generations=100)
    kept, size = listing(lastin, "--run", "kept"), disk(lastin, 0).stat().st_size
    record(lastin, "--run", "old", generations=6000)
    assert "the nearest" in lastin.refused("delete", "--run", "olf")
    lastin.run("delete", "--run", "old")
    assert [row["run"] for row in lastin.json("runs")] == ["kept"]
    assert listing(lastin) == kept
    assert all(disk(lastin, slot).stat().st_size < size + 20_000 for slot in range(3))


def old_answers_hold(lastin, fixture):
    answers = sorted(lastin.folder.glob("answers/*.gz"))
    assert answers
    for path in answers:
        command, *rows = json_lines(gzip.decompress(path.read_bytes()).decode())
        now = lastin.json(*command)
        assert len(now) == len(rows) > 0
        assert all(map(contains, now, corrected(fixture, command, rows))), command


@pytest.mark.parametrize("fixture", sorted(FIXTURES.glob("jobs-*.tar.xz")), ids=lambda p: p.name)
def test_the_mpi_jobs_of_a_release_give_their_old_steps(lastin, fixture):
    with tarfile.open(fixture) as archive:
        archive.extractall(lastin.folder)
    lastin.run("verify")
    assert [(run["state"], run["steps"]) for run in lastin.json("runs")] == [("ended", True)] * 2
    old_answers_hold(lastin, fixture)
    for rows in lastin.folder.glob("lastin-data/job-*/collector-0.rows"):
        rows.unlink()
    lastin.run("verify", "--repair")
    old_answers_hold(lastin, fixture)


@pytest.mark.parametrize("fixture", sorted(FIXTURES.glob("store-*.tar.?z")), ids=lambda p: p.name)
def test_a_store_of_each_format_gives_its_old_answers_and_takes_more(lastin, fixture):
    with tarfile.open(fixture) as archive:
        archive.extractall(lastin.folder)
    lastin.run("verify")
    [file] = lastin.folder.glob("*.undelivered")
    lastin.run("recover", file)
    old_answers_hold(lastin, fixture)
    record(lastin, generations=100)
    old_answers_hold(lastin, fixture)
    lastin.run("verify")


def contains(new, old):
    """Later versions may add fields."""
    if isinstance(old, dict):
        return all(key in new and contains(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return len(new) == len(old) and all(map(contains, new, old))
    return new == old


def test_a_reader_changes_nothing_in_a_copy_that_is_half_renewed(lastin):
    store, copy = lastin.folder / "lastin-data", lastin.folder / "copy"
    workload = lastin.workload(lockstep(2, 10, 1000))
    lastin.run("replay", workload, "--simulate", "--run", "older")
    shutil.copytree(store, copy)
    lastin.run("replay", workload, "--simulate", "--run", "newer")
    shutil.copytree(store / "collector-0", copy / "collector-0", dirs_exist_ok=True)

    def disks():
        return {path: hash(path.read_bytes()) for path in copy.glob("collector-*/store.db")}

    before = disks()
    assert len(before) == 3
    assert "verify --repair" in lastin.run("why", "step", 5, "--store", copy, status=3).stderr
    lastin.run("why", "step", 5, "--run", "older", "--store", copy)
    assert disks() == before
    lastin.run("verify", "--repair", "--store", copy)
    assert lastin.json("why", "step", 5, "--store", copy) == lastin.json("why", "step", 5)


def test_saved_runs_outlast_read_errors_on_the_same_few_pages_of_all_disks(lastin):
    library = lastin.folder / "outage.so"
    subprocess.run(["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", library,
                    ROOT / "tests/faulty_disk/narrow_outage.c"], check=True)
    for name, steps in ("monday", 3_000), ("tuesday", 40_000):
        workload = lockstep(3, steps)
        workload["ops"][0]["jitter_us"] = 200  # Or it would be packed into a few pages.
        lastin.run("replay", lastin.workload(workload), "--simulate", "--run", name)
    outage = {"LD_PRELOAD": str(library),
              "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
    lastin.run("replay", lastin.workload(lockstep(3, 600, 5_000)), "--run", "wednesday",
               status=None, env={**os.environ, **outage})
    lastin.run("verify", "--repair", status=None)
    lists = [lastin.run("list", "step", "--run", name, "--json", status=None).stdout
             for name in ("monday", "tuesday")]
    assert [steps.count('"saved"') for steps in lists] == [3_000, 40_000]
