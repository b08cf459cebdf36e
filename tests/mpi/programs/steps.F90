! Marks steps 5 to 24 on all ranks. Each has two collectives.
program steps
  use mpi
  implicit none
  integer :: step, error
  call MPI_Init(error)
  do step = 5, 24
    call lastin_step(step)
    call MPI_Barrier(MPI_COMM_WORLD, error)
    call MPI_Barrier(MPI_COMM_WORLD, error)
  end do
  call MPI_Finalize(error)
end program
