# `verify --repair` never mends a damaged `.added` file

Fixed. Found by a model testing 1593be0.

**How it showed.** Each try exited with 1 and left one more old file.

**Cause.** The repair rebuilt the `.rows` file and left the addition in place.

**Fix.** It is set aside with the old file.

**Test.** `JobDamage.ADamagedAdditionIsMended` in `tests/store/job_damage_test.cpp`.

**On the way.** A file that a shared file system lists before it can be opened was first taken for damaged.
