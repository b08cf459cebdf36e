# One archive for old clusters

**Problem.** A build from Debian 12 needs its glibc, C++ runtime and shared libraries, and RHEL 8 has glibc 2.28. The source did not compile
against that glibc or against conda-forge's current libraries: `close_range`, the `pidfd` calls' numbers, `fmt::join` and `fmt::localtime`, a
CLI11 header, and utfcpp's missing CMake files. `close_range` also needs Linux 5.9, and before that would have left every file open in silence.

| Way | Result |
| --- | --- |
| All static | Not built. Probes are opened inside the program, so they must use its glibc, and conda-forge has no static libsodium or SQLite. |
| conda-forge's libraries as they come | Not built. Its `libfmt` needs its `libstdc++`, which would then be loaded into programs that link `liblastin`. Its default SQLite needs ICU, and elfutils brings curl and GnuTLS, which `libdw` does not link. |
| A static C++ runtime, fmt as headers, and eight C libraries bundled | Chosen. The archive is 8.5 MB. |

`libgcc_s` stays the machine's, since an op's exception passes from the program's C++ runtime to ours and both must use one unwinder. The bundled
libraries are found by `DT_RPATH`, which `LD_LIBRARY_PATH` cannot override, so a module's older SQLite is never loaded. They have a folder of their
own, so that a user who puts `lib/` on a search path gets none of them.

Probes are built from the newest headers, Open MPI 5's and MPICH 5's, and serve the older libraries of each ABI.

## Checking it

Symbol versions alone say nothing of system calls or of files that are opened later. So `make test-dist` runs the archive in a sandbox whose only
libraries are glibc 2.28's and `libgcc_s`, under a seccomp filter that refuses each call newer than Linux 4.18. Newer flags of older calls are not
refused; only a real kernel would show those.

## aarch64

A call site is recognised by comparing the stack's return addresses with those of an earlier unwinding. On x86-64 each lies just below its caller's
frame. On aarch64 a function saves it where it likes, perhaps signed, so the unwinding searches each frame once for the word, and the comparison is
then the same. The wrapper's own is in its frame record.

Emulating only the programs would have left the sampler untried, since `/proc` then describes the emulator. So `make test-aarch64` boots a kernel.
The processor's counter is not read there: what that gains cannot be measured under emulation.
