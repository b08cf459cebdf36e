# A long wait can fail a run that is a million generations ahead

No fault: a limit. Read in the code, and not run.

**The lead.** An op that is held back 64 generations short of the cap of 1,048,576 is let through once for each standstill. If a thread that lastin cannot see is only late,
while every `Runtime`'s own thread waits, then after about two minutes the op passes the cap and the run fails.

**Why it stays.** Nothing tells that from a program whose late node waits for this very op. Holding on would turn its error, which names the limit, into a hang.
