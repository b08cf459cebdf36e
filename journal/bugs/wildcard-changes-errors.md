# wildcard-changes-errors

Fixed. Found by a model that compared how jobs end alone and under lastin.

**How it showed.** After one `MPI_Irecv` from any source, a truncated receive in an `MPI_Waitall` with `MPI_STATUSES_IGNORE` ended the job differently. Open MPI 4.1 aborts alone, and went on with half a halo.
Open MPI 5.0 goes on alone, and aborted. MPICH 5.0 frees the requests after the failed one alone, and kept them.

**Cause.** To learn a wildcard's sender, every later wait and test was given statuses of the probe's. All three libraries have separate code for ignored statuses, which treats errors differently.
Each blocking receive and probe was given a status too, even if it named its source.

**Fix.** The library gets the program's own argument wherever that can be helped (`probe/mpi/ignored_statuses.h`).

| Call | Now |
| --- | --- |
| Any that has no wildcard | Its own argument |
| A wait or test under Open MPI | Its own argument. The sender is read from the request afterwards, at the place where the null request has its empty status. |
| One with a wildcard under MPICH, whose requests cannot be seen | The probe's statuses. In 4.0 and 5.0 that changed only which requests a failed `MPI_Waitall` frees, so from 4.2 on the probe frees those. |
| A blocking receive or a probe from any source | The probe's status, which the libraries only fill in |

Asking `MPI_Request_get_status` before the wait was set aside by reading. Open MPI reports an error that comes during a wait and not one that came before it, and MPICH would run the handler twice.

The only other arguments that a wrapper replaces are error handlers and MPICH's delete callbacks (`probe/mpi/stand_ins.h`), which pass on all that they are given.

**Test.** `tests/e2e/test_mpi_arguments.py` compares 70 failing calls with the job alone. It failed on Open MPI 4.1 and 5.0 and on MPICH 5.0. Its last test fails if the request is not read.
