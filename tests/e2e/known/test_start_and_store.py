"""Open bugs of the store's readers."""

import shutil

from known_issues import CONTROL, known_issue, promised
from live_run import lockstep


@known_issue("reader-damages-a-renewed-copy")
def test_a_reader_changes_nothing_in_a_copy_that_is_half_renewed(lastin):
    store, copy = lastin.folder / "lastin-data", lastin.folder / "copy"
    workload = lastin.workload(lockstep(2, 10, 1000))
    lastin.run("replay", workload, "--simulate", "--run", "older")
    shutil.copytree(store, copy)
    lastin.run("replay", workload, "--simulate", "--run", "newer")
    for slot in range(3 if CONTROL else 1):
        shutil.copytree(store / f"collector-{slot}", copy / f"collector-{slot}", dirs_exist_ok=True)

    def disks():
        return {path: hash(path.read_bytes()) for path in copy.glob("collector-*/store.db")}

    before = disks()
    assert len(before) == 3
    lastin.run("runs", "--store", copy, status=None)
    with promised():
        assert disks() == before
