# Polling and bursts: a second reading

A model that wrote none of these changes read the checks that they loosened. No check was changed.

| Check | Judgement, by reading |
| --- | --- |
| `chains_are_whole` | Too loose. The record itself says whether it was walked, so a recorder that walked no ordinary generation would pass. The old check has since been restored. |
| `are_the_parts` | Any subset of the runs is fair now that they are sampled. But with over 32 links, or with folded runs, only a range is checked, which a wrong sum can meet. |
| `OneDelay` | Too loose. Any cause beside the path with no typical time is excused unless it is the injected op. Its op should also have to be an occasional one of the workload. |
| The oracle's rows | Sound where `expect_sound` is used, which allows none. The first burst test demands its delays' causes. Other callers of `finish` set no bound. |
| `(wait)` links | Skipped: neither node nor length is held against the history. |
| Chain ends at flow control | The distance of 4,096 is checked, but not that the op really waited. |
| Worker links | Held against the true runs. `took_a_worker` became stricter. |
| Worker time charged earlier | Bounded by the runs' overlap. It may allow more than the product now takes off a hog on one node. |

## Runs

One each in the release build, with the patch, sharing five cores and cut off after 45 s:

- `nodes`: 1 passed
- `cuts`: 1 passed
- `splits`: 1 passed

Not tried: the other schedules, the sanitizers, pollers with backoff or with work between polls, and a pause or a delay inside a real burst.
