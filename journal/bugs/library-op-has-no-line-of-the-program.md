# library-op-has-no-line-of-the-program

Fixed. Found by a model testing 1593be0.

## How it showed

A delay in the user's code between two PETSc calls was named after PETSc's inner functions, with no source.

## Cause

A site has five frames, and all were PETSc's.

## Fix

If none is the executable's, the probe goes on for up to 64, and adds the library's entry point and up to three of the program's. They name the op if
its ends differ there, and otherwise give it a source. With PETSc 3.24 the cause reads `main:35-34 (KSPSolve to interpolate > VecAssemblyBegin)`.

## Test

`test_work_between_two_calls_into_a_deep_library_is_named_by_the_programs_lines` in `tests/e2e/test_mpi_own_code.py`.

## Cost

A longer unwinding, once for each new stack in such a library.

## Tried

Not built: replacing the fourth and fifth frames. A model that is all in a library, as LAMMPS is, needs them.
