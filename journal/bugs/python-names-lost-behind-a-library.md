# python-names-lost-behind-a-library

Fixed. Found by a model using lastin on FEniCSx.

**How it showed.** No op had a Python function or line where MPI was called from deep in a compiled library, and `--step-at` could not name one.

**Cause.** Python's frames were read only if mpi4py or libffi was among the five innermost.

**Fix.** They are read wherever the unwinding reaches libffi or the interpreter, and follow the library's entry point as an executable's frames do. See [routines](../routines.md) for the cost.

**Tests.** `test_pythons_functions_show_behind_a_compiled_library` in `tests/e2e/test_routines.py`.
