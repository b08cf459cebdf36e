# compare-pairs-unlike-steps

Fixed. Found by a model testing 4885796.

**How it showed.** Two layouts of one coupled job differed by 690%, since one's steps were the ocean's and the other's the atmosphere's.

**Fix.** `src/query/commands/compare/counterpart.cpp` finds the same component by its name or its calls, or refuses.

**Test.** `tests/e2e/test_mpi_components.py`.
