# regress-two-builds-share-names

Fixed. Found by a model testing the fix of [rebuild-then-ranks-restart-loses-names](rebuild-then-ranks-restart-loses-names.md), which caused it. No release had it.

**How it showed.** The program's file is replaced between the starts of two ranks of one host. The second rank's `new_sum` then reads `old_sum`, from the first one's file. If the builds differ more, it has only offsets. The tester also saw both builds become one component.

**Cause,** as read from the code: `Machine::add_rank` in `src/agent/process/machine.cpp` knew a program by its path without the mark ` (deleted)`, and the first rank's file won. The mark used to keep the two apart.

**Fix.** A program is known by its path as /proc gives it. The mark is ignored only if that finds none. Components are left as they were.

**Test.** `test_two_builds_that_began_from_one_path_keep_their_own_names` in `tests/e2e/test_going_on.py`. It failed without the fix.
