# Raw system calls can still meet the sampler's signal

Open. It is what [sample-cuts-stopped-call](sample-cuts-stopped-call.md) and [sample-meets-blocked-signal](sample-meets-blocked-signal.md) left.

**How it shows.** With no perf events, a rank that is stopped in a raw `ppoll` gets `EINTR`, and one that blocks `SIGURG` by a raw call finds it pending. A sanitizer's calls count as raw.

**Cause.** The probe learns of sleeps and masks only by standing in for the C library's functions.

**Written, and dropped without a run.** A stand-in for `syscall`. It must read the mask before the kernel does, and some libraries pass a bad address there on purpose, to learn whether it can be read. It would also miss inline assembly and sanitizers.
Standing in for a sanitizer's own functions would make it take the probe for their caller, whose synchronisation it may then ignore.

Such a stand-in need not read the mask first, since it could withdraw the thread's timer at every change. But the probe's own side processes and signal handlers call `syscall` too, to get past such things, and so does OpenMP for every wait. So it was still not built.

**Tests.** The two about raw calls in `tests/e2e/known/test_probe.py`.
