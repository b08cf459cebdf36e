# hog-put-on-lastin

Fixed. Found by the gate: `test_a_hog_is_not_taken_for_lastin` had a wrong answer now and then under ThreadSanitizer.

**How it showed.** Another program took a rank's core, and the cause was `profiler`.

**Cause.** Three kinds of lastin's CPU time counted as if they had been on that core: time in no logged turn, a turn that only began or ended there,
and any turn at all if the rank had moved. The last is likely, since a core that a collector leaves pulls the rank that is queued behind the hog.

**Fix.** A loss names the core that the rank had before it. Only turns that began and ended there count in full. The other two kinds cover only what is under 0.75 ms, the shortest slice.

**Cost.** A long turn that moved, and did take a rank's core, now reads as that rank's lost core. Its log is the same as if a hog had driven it away.

**Test.** `HoweverBusyLastinIsElsewhereAHogKeepsItsSlices` in `tests/agent/ranks_test.cpp`, and `ALossNamesTheCoreThatTheThreadLeft` in `tests/timeline/lane_writer_test.cpp`.

## A hog in the midst of a long turn

**How it showed.** The same test failed under both sanitizers in one run of the gate. In each job, one rank lost every other time slice for about 200 ms, and a hog had 8 ms in between.
The hog's slices read `profiler`, and about as much at the spell's end read `relay`. Stores keep no turns, so we infer one turn of some 60 ms, probably the agent's reading of a library's symbols.
The kernel's record showed such a spell of lastin's in 1 of 28 further jobs.

**Cause.** A turn's CPU time was spent on the earliest losses that it spanned. It was also spent afresh each time that the agent read new losses.

**Fix.** `agent/timelines/own_time.h` gives lastin only the part of a loss that fits nowhere else: in no later loss, no sleep of the rank, and no loss that is yet to be written.
That alone leaves all of a long turn in doubt after one foreign slice. So a timer of the agent's CPU time also cuts its turns at the kernel's ticks.

For these figures the agent spun for tens of milliseconds in every third turn. A row has 20 jobs of the test's on a busy machine, half with the agent bound to a rank's core. The kernel's context switches are the judge.

| Rule | Hogged steps in which lastin is overcharged by half of the hog | lastin's stalls put on the rank |
| --- | --- | --- |
| As it was | 36 of 971 | 17 of 802 |
| Turns are cut | 16 of 1,001 | 3 of 1,004 |
| Only what fits nowhere else | 2 of 1,059 | 333 of 819 |
| Both, as kept | 8 of 1,049 | 20 of 756 |

In each of the last 8, lastin did have most of the loss, and the rest was rounded to it. None of these jobs failed the test itself, even under the old rule: a step that both share is void.

A collector's serving thread is cut in the same way, which `ItsLongWorkIsCutIntoTurns` holds. A model found that gap by reading, and no failure has been traced to it.

**Left.** A log holds 512 turns, so the start of over 2 s of unbroken work reads as the rank's lost core, at 250 ticks a second.

**Test.** `AHogKeepsItsSlicesAmongThoseOfLongTurns` and the two before it. `ALongTurnIsSpentOnlyOnce` asked that a turn of 2 ms be charged in full to two losses of 2 ms, which was this bug.
It now has a turn of 3 ms, of which each loss must hold one.
