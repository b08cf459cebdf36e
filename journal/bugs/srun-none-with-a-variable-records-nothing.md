# srun-none-with-a-variable-records-nothing

Fixed. Found by a model testing 535f446.

**How it showed.** `srun --export=NONE,NAME=VALUE` recorded nothing.

**Cause.** srun stops reading its list at `NONE`, and lastin's names came after that.

**Fix.** The list is cut at that word first, so the ranks get no more than they do alone.

**Test.** `test_sruns_list_gains_the_preload_before_any_none` in `tests/e2e/test_mpi_as_alone.py`.
