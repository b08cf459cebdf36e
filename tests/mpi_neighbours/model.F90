! model.c's loop, in the binding that -Dmpif_h, -Dmpi_module or -Dmpi_f08_module chooses.
program model
#if defined(mpi_f08_module)
  use mpi_f08
#elif defined(mpi_module)
  use mpi
#endif
  implicit none
#ifdef mpif_h
  include 'mpif.h'
#endif
  integer :: rank, error

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call solve()
  call MPI_Finalize(error)

contains

  subroutine solve()
    integer :: step, summed, total
    total = 0
    do step = 0, 19
      if (step == 15 .and. rank == 1) call sleep(1)
      call MPI_Allreduce(step, summed, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
      total = total + summed
    end do
    if (rank == 0) print '(a, i0)', 'total ', total
  end subroutine
end program
