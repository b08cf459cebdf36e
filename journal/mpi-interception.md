# Intercepting MPI in every binding, once

**Problem.** Open MPI's Fortran bindings do not call `MPI_Allreduce`. `nm -D` on Debian's libraries showed what
they do call: Open MPI's `mpif.h` and `mpi_f08` layers end in `PMPI_Allreduce`, and MPICH's call `MPI_Allreduce`
for calls with a buffer and either name for the rest. The two libraries' handles differ in size, so one
compiled wrapper cannot serve both, and a wrapper built for the wrong one corrupts the program.

**Options.**

- Wrap the Fortran symbols too (`mpi_allreduce_`, `mpi_allreduce_f08_`, `mpi_allreduce_f08ts_` and so on). That
  needs handle and status conversion, each library's sentinel addresses, and a guard against counting twice.
  Not built.
- Take both C names. All bindings then arrive as C calls, already converted. A flag on the thread passes through
  what MPI calls from inside a wrapper, as MPICH's file layer does. Chosen. It relies on the bindings being a separate
  shared library, which they are in both.

The preloaded library is only a table of jumps, with no MPI dependency. When the program starts MPI, it loads the probe
for that library's ABI. So one `LD_PRELOAD` is right for every library, and for launchers and shells, and an unknown
library gets its own functions back. The table is a macro list, and templates take each signature from `mpi.h`, so there
is no generator to run.

## Taking the names without exporting them

**Problem.** The first version exported every name in the table, and killed healthy jobs. A weak reference found
`MPI_Allreduce_c` under Open MPI, which has none, and jumped to null; mpi4py 4 makes that test. A linked tool was skipped,
and Darshan was taken for the MPI library. The system's C++ runtime came in first, so conda's SciPy did not import. Calls
through a `dlopen` handle were not seen at all. It failed 39 of the 47 tests in `test_mpi_neighbours.py`.

The prototypes are in `alternatives/interception/`. Times are the best of 20 rounds of a million calls to an empty
function, through a wrapper that only forwards; the bare call takes 2.0 to 2.5 ns. Older glibcs are conda-forge's sysroots.

| Way | Wrapped call | Result |
| --- | --- | --- |
| Export only what every MPI has | | Not built. MPI 4 calls would be missed, and a program without MPI would find `MPI_Init`. |
| Indirect functions (IFUNC) that resolve to null | 4.3 to 4.9 ns | A resolver that calls `dlsym` crashes the loader. With the answers built in, a library linked with `-z now` makes the loader print "Relink ... for IFUNC symbol", since it is relocated before the preloaded one. A handle's lookup never reaches a preloaded library. |
| `LD_AUDIT` | 3.3 to 4.4 ns | Misses code built with `-fno-plt`, in silence. Under glibc 2.17 it also misses a library opened with `RTLD_NOW`, and every call between libraries, MPI's or not, takes 15 ns. The 2.28 and 2.36 tried here have neither fault. |
| Patch the GOTs, and wrap `dlopen` to learn of new ones | | The loader then takes the wrapper for the caller, and the program's `RUNPATH` no longer counts: its plugin was not found. |
| Patch the GOTs and the library's symbol table, from `__gmon_start__` | 3.8 to 4.7 ns | Sees lazy, `-z now`, `-fno-plt` and `dlopen`ed callers under glibc 2.17, 2.28 and 2.36, and on aarch64 under emulation. Chosen. |

Every shared library's start-up code calls `__gmon_start__` if anyone defines it. That happens after the library and all
that came with it are relocated, and before their constructors, which is the one moment needed. References that already
lead to the MPI library's functions are pointed at stubs, and so are the library's own entries in its symbol table. The
loader then does the rest: lazy calls, later libraries, `RTLD_NEXT` and any handle. A name that the library lacks has no
entry, so it stays unknown. A stub is one `jmp`, which the compiler makes, so the 25 lines of assembly are gone.

**The price.** Patching adds 2.5 ms to a start with Open MPI and 5 ms with MPICH, and under 0.1 ms to a process with
neither (best of hyperfine's runs, on a loaded machine). `dladdr` no longer names the patched functions, so glibc's own
backtraces show them as offsets, and it places `&MPI_Init` in lastin's library. A program built with `-pg` has its own
`__gmon_start__`, so there only an MPI library that it links is seen.

## Before other tools, or behind them

| Place | lastin sees | The tool sees |
| --- | --- | --- |
| Before | The program's own frame. It needs two ways onwards for each call, since Fortran's `PMPI_` calls must not enter a tool's `MPI_` wrapper. | The wrapper as its caller. With a wrapper before mpiP, every allreduce in its report came from that wrapper's one line. |
| Behind. Chosen. | Each call once, under the tool's frames, which it skips by the library that they lie in. | What it sees alone. mpiP kept its 18 call sites, EZTrace its event counts, and Darshan its files and its counts of opens, writes and bytes: linked and preloaded, from C and `mpi_f08`, with Open MPI and MPICH. |

Behind a tool, the tool's own collectives are generations too: Darshan makes 12 on a duplicate of the world, mpiP 3 on
the world at the end, and EZTrace 2 before the program's first. Hiding those made inside a tool's `MPI_Init` was not built.
A tool that is linked statically, or entered from Fortran, has no such call to see, so the ranks of a coupled job could
hide different ones, and their generations would no longer match. What the library is asked is the same on all ranks.

## Which probe

A library's name says little: MPICH is `libmpich.so.12` on Debian and `libmpi.so.12` upstream, and a handle may be opened
under any name. Its version string misleads too, since MPICH also builds a library of the standard ABI. So the choice is
by what each `mpi.h` makes programs refer to (`ompi_mpi_comm_world`, `MPIR_Dup_fn`), or by `MPI_Abi_get_version`. A probe
links no MPI library. Its references are weak, and are bound to the library's own functions after it is loaded. Making the
library global would have been shorter, but a solver loaded later would then lose its serial stand-ins for MPI.

**A wrong guess.** `MPI_Abi_get_version` giving 1 was taken to mean the standard's constants. Intel MPI 2021.17's `libmpi_abi` gives 1.0 too, but
follows a draft in which `MPI_ERRORS_RETURN` is 0x142. The standard's 0x143 makes it abort, so the roll call's first failed lookup killed the job.
The draft lacks `MPI_Abi_set_fortran_booleans`, by which it is now told apart and left unprofiled.

## AddressSanitizer

It stops a program unless its runtime is the first library. `__asan_default_options` in the preloaded library turns that
check off, but loses to a program's own. `ASAN_OPTIONS` from `lastin mpi` does too, but loses to a job script's. Both are
set, so only a program that has both of its own must add `verify_asan_link_order=0` itself.

## Reaching every rank

**Passing `LD_PRELOAD` to other machines** with Open MPI 4.1, tried with two coupled programs:

| Way | Result |
| --- | --- |
| `-x` | Reaches the first program only. The ranks then hang in `MPI_Init`. |
| `mca_base_env_list` | Reaches both, but `mpirun` refuses to start if the user has any `-x`. |
| A `--tune` file | Works, but needs a file. |
| `mca_base_env_list_internal` | Works, beside `-x` too. Chosen, unless the user has set the public list. |

Open MPI 5.0 ignores that one. It takes the public list beside `-x`, but a script can hide which version will start. PMIx's
`pmdl_ompi_include_envars` reaches all programs under 5, yields to the user's `-x`, and is ignored by 4, so both are set.

**Ranks without the preload.** The others waited for them in an allgather inside `MPI_Init`, for ever, and the
program's own first collective could have matched it.

| Way to find out | Why not, or result |
| --- | --- |
| A message, or `MPI_Comm_idup`, with a timeout | The program's wildcard receive or its own duplicate can match it, and it cannot be withdrawn. Not built. |
| The runtime's meeting through files | Needs a shared folder, which MPI jobs otherwise do not. Not built. |
| `MPI_Publish_name` and `MPI_Lookup_name` | Touches no communicator. Chosen under the two `mpirun`s, which serve names themselves. The manual wants a real port's name as the value, but both take any text. |
| `MPI_Ibarrier`, and a message after 10 s | Still hangs, but says why, and matches no blocking collective. Used under other launchers. |

## Call sites

Unwinding takes microseconds, and the budget for a whole call is about 100 ns. A stack is unwound
once, which shows where each return address lies on it. Later calls with the same stack pointer compare those
words. `clock_gettime` took 32 ns here and `rdtsc` 13, so wrappers read the counter where the kernel does.

**Wrong guesses.** Sites were first identified by address. The compiler split a test's loop in two, the delayed
pass went through a copy of the call that ran once, and so it had no typical duration and was no cause. Sites with
debug information are now identified by function and line. And to the C stack all of Python looks alike, so
mpi4py's calls are named from the interpreter's frames.
