# System calls that pass by the C library can still meet the sampler's signal

Open for sanitizers and inline assembly. It is what [sample-cuts-stopped-call](sample-cuts-stopped-call.md) and [sample-meets-blocked-signal](sample-meets-blocked-signal.md) left.

**How it shows.** With no perf events, a rank that is stopped in such a `poll` gets `EINTR`, and one that blocks `SIGURG` by such a call finds it pending.

**Cause.** The probe learns of sleeps and masks only by standing in for the C library's functions. A sanitizer has looked those up before the probe is there.

**Mended for `syscall()`.** The probe stands in for that too, in all libraries but itself, since its side processes and handlers use it to get past stand-ins.
It never reads the mask, whose address some libraries make bad on purpose. It withdraws the thread's timer at any change that may block, and asks the kernel afterwards.
That adds a few instructions to every other such call. The two tests with `by_syscall` in `tests/e2e/test_mpi_sampling.py` hold it.

**Why the rest is not fixed.** Only the kernel sees a call that is made by inline assembly, and a filter there would set `no_new_privs` on the job for good.
Standing in for a sanitizer's own functions would make it take the probe for their caller, whose synchronisation it may then ignore.

**Tests.** The two with `sanitized` in `tests/e2e/known/test_probe.py`.
