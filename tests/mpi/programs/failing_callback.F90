! A delete callback on the world returns an error.
program failing_callback
  use mpi
  implicit none
  external :: fail
  integer :: key, error
  call MPI_Init(error)
  call MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, fail, key, 0_MPI_ADDRESS_KIND, error)
  call MPI_Comm_set_attr(MPI_COMM_WORLD, key, 0_MPI_ADDRESS_KIND, error)
  call MPI_Barrier(MPI_COMM_WORLD, error)
  call MPI_Finalize(error)
end program

subroutine fail(comm, key, value, state, error)
  use mpi
  implicit none
  integer :: comm, key, error
  integer(MPI_ADDRESS_KIND) :: value, state
  error = MPI_ERR_OTHER
end subroutine
