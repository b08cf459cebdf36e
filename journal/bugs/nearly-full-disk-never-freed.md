# `delete` fills a nearly full disk, and frees nothing

Fixed. Found by a model testing 1593be0.

## How it showed

Three standing collectors each held a run of 65 MB, on a disk with 5 MB free. `delete` exited with 0, and 10 s
later all three were `failing` with larger files. A later run's writes got them going again. With 2 MB free
they stayed so, and a later run saved nothing. There, the log of a run of only 200 generations had already
filled the disks. A run of 8 MB, with 15 MB free, is deleted without trouble.

On a `--store` folder with 300 KB free, `delete` of a run of 8 MB exited with 0 and freed nothing. With 1 or 2
MB, one disk kept half of the run. It cannot be repeated, since the name is gone. The manual asks only for
"some free space".

## Cause

src/store/collector/sqlite_disk.cpp makes a checkpoint only after a commit that succeeds, and then only at
1,500 pages, or at 48 once in 4 s. So the log takes all the free space, and nothing empties it after
`SQLITE_FULL`. The erasing is tried again with the same full log. `FolderChannel::write_disk` stops at that
failure and does not report it.

## Fix

After a failed transaction the log is emptied. Erasing then goes on in smaller steps, with a checkpoint after each.

## Test

`test_collectors_with_little_room_can_delete_a_run` in tests/e2e/test_operating.py.
