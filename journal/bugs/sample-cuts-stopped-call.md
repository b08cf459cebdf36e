# sample-cuts-stopped-call

Open. Found by a model testing 1593be0.

## How it showed

Read in the code, and never seen: a blocking call may return `EINTR`.

## Cause

A CPU timer that expires inside a system call fires when the thread next handles signals. If the thread falls asleep in
that call, and the process is stopped before the watchdog withdraws the timer, that is inside the call.

## Fix

None. The handler cannot restart the call, since the kernel has overwritten its number. The manual now states the case.

## Test

None shows it.
