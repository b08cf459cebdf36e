# `make test-sabotage`, `make check` and `make test`, each on two busy cores

## The patches

42 of 46 were caught, in 25 minutes, and none of the named tests failed for void trials. The other four ran again on four cores.

| Patch | On four cores |
| --- | --- |
| short-backlog-is-shed, tenth-worker-is-overlooked | Caught. Why two cores hid them was not found out. |
| first-delay-is-undercharged | Caught by 0.04 ms. The test takes the stop for 50 ms, so it passes four fifths of one that lasted over 56. |
| delay-is-a-neighbours-stall | Missed twice. Six ranks shared the cores, and the neighbour had truly lost as much as it was charged. |

That last check also needs ten delays before it objects to a wrong rank, and most schedules there had two to nine.

## What failed without a patch

- **The schedules `endings` and `c_api`, under `setsid`.** The signal witness was in the launcher's process group, with a parent in
  another. When it ended, the kernel took the group for newly orphaned, and hung up the paused collectors. A terminal or `timeout`
  hides this, since their groups are not orphaned. The witness now has no parent in the session.
- **Two tests that kill a job's processes one by one.** Some die with their parents, and `psutil` raised for one that was gone. They
  now use `kill_all`, with the same processes in the same order.

`make check` used 10 core-minutes, with one changed test file in all three builds.
