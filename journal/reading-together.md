# Reading that does not grow with readers, runs or cores left idle

**Problem.** A tester, who was a model, measured what twelve readers, a long night and a chain of jobs cost. The last of twelve readers of `breakdown` waited 87 s, `report` took 70 s of CPU,
the first `top` of 48 hours 127 s and `top --by file` 89, and `runs` opened 352 files for each run. Profiles showed three kinds of fault: work done again, work done on one core, and files looked at again.

The stores here are `fill_night`'s, with 4,096 ranks and 100 ops, and 1,000 real one-rank jobs with collectors of their own. Every answer and both reports had the same bytes before and after.

## Twelve readers

Rankings went one at a time, to [bound memory](bugs/serve-memory-with-totals.md), and no answer was kept. So the last of twelve waited for twelve times all that a view asks.

| Option | Why not, or what it does |
| --- | --- |
| More threads for rankings | Twelve times the CPU and the memory, for twelve equal answers. |
| Keep answers for a second | An answer could be older than its request, and one that takes 3 s would not be shared. |
| **Share an answer among those who asked before its work began** | A live run's answer is made at most twice for a crowd, and is never stale. |
| **Keep an ended run's answers** | Under a number that stands for all its logs' ends, which is read anew each second. An answer with a doubt is not kept. |

Those who wait must not hold a ranking's thread, or twelve waiters for one answer would keep a view's other questions from starting. They come back every 10 ms in a lane of their own.
Four different rankings now go at once, which is what a view asks. That trades memory for time: up to four times 170 MB for this night. `serve` also keeps an ended run's steps and index open, where it read them again each second.

## One answer on many cores

- `report` asks its independent questions at once, and explains steps a few dozen at a time. It takes 1 GB for this night, where it took one ranking's memory. It keeps the blocks of steps that it has worked out: half of its CPU went into working them out, most of them more than once.
- A search for the worst steps opened one block after another, at 15 ms each. It now has the next few worked out meanwhile. Two threads that want one block no longer both make it.
- `breakdown`'s columns, the decoding of totals and the nodes' times are shared among cores. Each node's windows keep their order, so no sum changes.
- The index encoded each block of steps, handed it to another thread and decoded it again. Now the thread that has the steps sums them up. Most runs' steps are too alike for any cycle of kinds, which one pass shows.
- The index notes which blocks have a cause that waited for a file, and `top --by file` opens only those, on all cores. **A run with a slow file in every thousand steps gains only the cores.**
- A step's phases read the 16 steps around it one by one, and decoded their common batch each time.

## Files

An ended job's folder was looked at anew for each of about 35 requests that make a row of `runs`, because `recover`, a repair or a deletion may change it at any time.

| Option | Why not, or what it does |
| --- | --- |
| Trust a look for 100 ms | A request after `lastin recover` could get an answer from before it. |
| Check the files' times | Four calls for each request, and a network's file system may lie about those. |
| Keep rows in the user's cache | It would hide damage, which `runs` reports. |
| **One look for a question** | `Reader::Question` marks the calls that make one answer. A look after it began is as good as a later one, unless somebody waits for a change. |

Only a job with a note, whose collectors have ended and whose files are whole, is treated so. `runs` then opens 34 files for each run. Half of those are folders, opened so that NFS shows new names.
The floor is nine: the folder twice, its manifest, and each collector's rows and footprint. Reaching it needs one listing to stand for all of `JobFolder`'s looks, which was not tried.

## What it gains

Seconds on 32 idle cores of a virtual machine, by `python3 -m bench.many_readers`, in three runs that took turns with the version before. That was timed only where it has figures.

| | Before | After | CPU after |
| --- | --- | --- | --- |
| Twelve readers open the overview | 33.5, 36.1, 38.9 | 2.1, 2.4, 2.1 | |
| The view of ranks; of hosts | | 1.8 to 2.0; 1.8 to 2.2 | |
| Of links; of files | | 1.1 to 1.3; 0.1 | |
| Of time | | 2.8, 3.4, 3.4 | |
| `report` | | 3.6, 4.6, 4.1 | 44 to 52 |
| A night's first `top` | 0.85, 0.88, 1.01, with 14 to 16 of CPU | 0.73, 0.86, 0.96 | 9.5 to 11.2 |
| The first `top` of 48 hours | | 5.9, 5.6, 4.8 | 80 to 91 |
| Then `top --by file` | | 0.4 | 0.4 |
| `top` of 1,000 jobs in one folder's databases; by host | | 6.3 to 6.8; 28 to 29 | The same |

The last row showed that a chain's jobs were still read one after another. They are now opened and ranked on all cores, which was timed only on a busy machine: 200 jobs by host take 6.7 s on one core, and 1.1 on eight.
There, the report of a solver's 564,000 generations took 2.3 s where it had taken 8.7, before its phases were made cheaper.

## What is left

- Each step of a run is still worked out once for the first `top`, at 12 us. A fifth of that is `malloc` and copies of records in `StepBuilder` and `CutParts`.
- Rankings by rank, host and op, the heat map and the profile each judge the same path against the same totals. One `Standing` for a source and range would serve all.
- `profile`, `runs` and `export` of a chain read its jobs one after another.
- A killed job's folder gets one added file for each log that lacks a copy, and each later look lists them all.
