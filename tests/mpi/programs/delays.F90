! delays STEPS TRUTH_PREFIX: as delays.c, in each of MPI's three Fortran bindings. The delay passes
! through non-blocking messages and a sub-communicator.
module model
  use, intrinsic :: iso_c_binding, only: c_int
#if defined(BINDING_mpi_f08)
  use mpi_f08
#elif defined(BINDING_mpi)
  use mpi
#endif
  implicit none
#if defined(BINDING_mpif_h)
  include 'mpif.h'
#endif
#if defined(BINDING_mpi_f08)
#define COMM type(MPI_Comm)
#define REQUEST type(MPI_Request)
#else
#define COMM integer
#define REQUEST integer
#endif
  interface
    subroutine usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  integer :: rank, ranks, ierror
  integer(8) :: arrived
  double precision :: total(1) = 0

contains
  subroutine global_sum(comm)
    COMM, intent(in) :: comm
    call system_clock(arrived)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, comm, ierror)
    total = total / ranks + rank * 0.1d0
  end subroutine

  subroutine physics(delayed, pairs)
    logical, intent(in) :: delayed
    COMM, intent(in) :: pairs
    call usleep(merge(5300, 300, delayed))
    call global_sum(pairs)
    total = total + 1
  end subroutine

  subroutine pass_on(hop)
    integer, intent(in) :: hop
    REQUEST :: requests(1)
    double precision, asynchronous :: other(1)
    call MPI_Irecv(other, 1, MPI_DOUBLE_PRECISION, merge(MPI_ANY_SOURCE, MPI_PROC_NULL, hop > 0), &
                   1, MPI_COMM_WORLD, requests(1), ierror)
    call MPI_Waitall(1, requests, MPI_STATUSES_IGNORE, ierror)
    call lastin_region_begin('mixing   ')
    call usleep(100)
    call lastin_region_end()
    call MPI_Send(total, 1, MPI_DOUBLE_PRECISION, &
                  merge(mod(rank + 1, ranks), MPI_PROC_NULL, hop < ranks - 1), 1, MPI_COMM_WORLD, &
                  ierror)
  end subroutine
end module

program delays
  use model
  implicit none
  COMM :: pairs
  character(4096) :: word, path
  integer :: step, steps, slow, truth, counts
  integer(8) :: ran, queued
  logical :: delayed

  call get_command_argument(1, word)
  read (word, *) steps
  call get_command_argument(2, word)
  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierror)
  call MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, pairs, ierror)
  call MPI_Comm_set_name(pairs, 'pair', ierror)
  write (path, '(a, ".", i0)') trim(word), rank
  open (newunit=truth, file=path)
  do step = 0, steps - 1
    slow = mod(step / 4 * 7 + step / 32, ranks)
    delayed = step >= 40 .and. mod(step, 4) == 0 .and. rank == slow
    call physics(delayed, pairs)
    ! The line of messages starts at the slow rank's partner, so the path crosses their sum.
    call pass_on(mod(rank + ranks - ieor(slow, 1), ranks))
    call global_sum(MPI_COMM_WORLD)
    open (newunit=counts, file='/proc/thread-self/schedstat', action='read')
    read (counts, *) ran, queued
    close (counts)
    write (truth, '(3(i0, 1x))') arrived, merge(1, 0, delayed), queued
  end do
  close (truth)
  if (rank == 0) print '(z16)', total
  call MPI_Finalize(ierror)
end program
