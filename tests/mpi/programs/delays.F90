! delays STEPS TRUTH_PREFIX: as delays.c, in each of MPI's three Fortran bindings. The delay passes
! through non-blocking messages and a sub-communicator.
module model
  use, intrinsic :: iso_c_binding, only: c_int, c_long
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
    subroutine clock_gettime(clock, time) bind(c)
      import :: c_int, c_long
      integer(c_int), value :: clock
      integer(c_long) :: time(2)
    end subroutine
    subroutine getrusage(who, usage) bind(c)
      import :: c_int, c_long
      integer(c_int), value :: who
      integer(c_long) :: usage(18)
    end subroutine
  end interface
  integer(c_int), parameter :: monotonic = 1, thread_cpu = 3, this_thread = 1, ru_nvcsw = 17
  integer :: rank, ranks, ierror
  integer :: laps = 0
  integer(8) :: arrived, wall = 0, cpu = 0, sleeps = 0, queued = 0, losses(5, 2**17)
  double precision :: total(1) = 0

contains
  integer(8) function read_ns(clock)
    integer(c_int), intent(in) :: clock
    integer(c_long) :: time(2)
    call clock_gettime(clock, time)
    read_ns = time(1) * 1000000000_8 + time(2)
  end function

  integer(8) function newly_queued()
    integer(8) :: ran, before
    integer :: file
    before = queued
    open (newunit=file, file='/proc/thread-self/schedstat', action='read')
    read (file, *) ran, queued
    close (file)
    newly_queued = queued - before
  end function

  ! As in losses.h. With no usual length, a lap loses its time off the core.
  subroutine end_lap(usual_us, delay_us)
    integer, intent(in), optional :: usual_us, delay_us
    integer(8) :: began, cpu_before, sleeps_before, off_core, asked
    integer(c_long) :: usage(18)
    began = wall
    cpu_before = cpu
    sleeps_before = sleeps
    call getrusage(this_thread, usage)
    sleeps = usage(ru_nvcsw)
    cpu = read_ns(thread_cpu)
    wall = read_ns(monotonic)
    if (began == 0) return
    laps = laps + 1
    off_core = wall - began - (cpu - cpu_before)
    losses(:, laps) = [began, wall, off_core, 0_8, 0_8]
    asked = 0
    if (present(usual_us)) then
      losses(3:4, laps) = [wall - began - 1000 * usual_us, merge(1_8, 0_8, delay_us > 0)]
      asked = 1000_8 * (usual_us + delay_us)
    end if
    if (off_core - asked < 250000) return
    losses(5, laps) = max(0_8, off_core - asked - newly_queued())
    if (sleeps - sleeps_before > merge(1, 0, asked > 0)) losses(5, laps) = 0
  end subroutine

  subroutine nap(usual_us, delay_us)
    integer, intent(in) :: usual_us, delay_us
    call end_lap()
    call usleep(usual_us + delay_us)
    call end_lap(usual_us, delay_us)
  end subroutine

  subroutine global_sum(comm)
    COMM, intent(in) :: comm
    call end_lap()
    arrived = read_ns(monotonic)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, comm, ierror)
    call end_lap()
    total = total / ranks + rank * 0.1d0
  end subroutine

  subroutine physics(delayed, pairs)
    logical, intent(in) :: delayed
    COMM, intent(in) :: pairs
    call nap(300, merge(5000, 0, delayed))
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
    call nap(100, 0)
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
  integer :: step, steps, slow, truth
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
    slow = mod(step / 3 * 7 + step / 24, ranks)
    delayed = step >= 40 .and. mod(step - 40, 3) == 0 .and. rank == slow
    call physics(delayed, pairs)
    ! The line of messages starts at the slow rank's partner, so the path crosses their sum.
    call pass_on(mod(rank + ranks - ieor(slow, 1), ranks))
    call global_sum(MPI_COMM_WORLD)
    write (truth, '(3(i0, 1x))') arrived, wall, 0
    call end_lap(0, 0)
  end do
  close (truth)
  open (newunit=truth, file=trim(path) // '.lost')
  write (truth, '(5(i0, 1x))') losses(:, :laps)
  close (truth)
  if (rank == 0) print '(z16)', total
  call MPI_Finalize(ierror)
end program
