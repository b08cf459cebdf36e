# silent-store-hangs-mpi-init

Fixed. Found by a model testing 535f446.

**How it showed.** Under `srun`, a store whose file system fell silent after the launcher's check held all ranks in `MPI_Init`.

**Cause.** The ranks called the roll in that folder on their own threads.

**Fix.** Side processes touch the folder, and are given up after 10 s. [The waits](../waits-of-the-application.md) has the design.

**Test.** `test_a_fault_at_any_call_of_the_start_or_the_end` in `tests/e2e/test_mpi_stages.py`.

**Cost.** A short-lived process for each rank, in `MPI_Init`.
