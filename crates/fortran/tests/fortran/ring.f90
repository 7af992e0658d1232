! Waves on a ring with MPI. Each step has a solver whose end depends on the state. serial.f90 stands
! in for MPI when gfortran builds this.
module ring
  use mpi
  implicit none
  integer, parameter :: cells = 12
  real(8), parameter :: damping = 0.1d0
  integer :: rank, ranks, team, left, right, first, n, steps, error
  real(8) :: dt, push = 0
  real(8), pointer :: now(:), next(:), spare(:)
  real(8), allocatable :: speed(:)
contains
  subroutine set_up()
    integer :: unit, extents(1), i
    namelist /run/ dt, steps
    call mpi_init(error)
    call mpi_comm_size(mpi_comm_world, ranks, error)
    extents = 0
    call mpi_dims_create(ranks, 1, extents, error)
    call mpi_cart_create(mpi_comm_world, 1, extents, [.true.], .false., team, error)
    call mpi_comm_rank(team, rank, error)
    call mpi_cart_shift(team, 0, 1, left, right, error)
    if (rank == 0) then
      open (newunit=unit, file='ring.nml', status='old')
      read (unit, nml=run)
      close (unit)
    end if
    call mpi_bcast(steps, 1, mpi_integer, 0, team, error)
    call mpi_bcast(dt, 1, mpi_double_precision, 0, team, error)
    first = cells * rank / ranks
    n = cells * (rank + 1) / ranks - first
    allocate (now(0:n + 1), next(0:n + 1), speed(n))
    now(1:n) = [(sin(0.5d0 * (first + i)), i = 1, n)]
    speed = 1
  end subroutine

  subroutine exchange(field)
    real(8) :: field(0:)
    integer :: requests(2)
    call mpi_irecv(field(0), 1, mpi_double_precision, left, 0, team, requests(1), error)
    call mpi_isend(field(n), 1, mpi_double_precision, right, 0, team, requests(2), error)
    call mpi_sendrecv(field(1), 1, mpi_double_precision, left, 1, field(n + 1), 1, mpi_double_precision, &
                      right, 1, team, mpi_status_ignore, error)
    call mpi_waitall(2, requests, mpi_statuses_ignore, error)
  end subroutine

  subroutine smooth(field)
    real(8) :: field(0:), goal(n), new(n), change
    integer :: turn
    goal = field(1:n)
    do turn = 1, 200
      call exchange(field)
      new = (goal + damping * (field(0:n - 1) + field(2:n + 1))) / (1 + 2 * damping)
      change = maxval(abs(new - field(1:n)))
      field(1:n) = new
      call mpi_allreduce(mpi_in_place, change, 1, mpi_double_precision, mpi_max, team, error)
      if (change < 1d-13) exit
    end do
  end subroutine
end module

program waves
  use ring
  implicit none
  integer :: step, i
  real(8) :: own, total, previous
  call set_up()
  total = 0
  do step = 1, steps
    call exchange(now)
    do i = 1, n
      next(i) = now(i) - dt * speed(i) * (now(i) - now(i - 1)) + push
    end do
    if (mod(step, 3) == 0) call smooth(next)
    spare => now; now => next; next => spare
    own = sum(now(1:n)**2)
    if (step > 1) total = total + own * 0.5d0 + previous
    previous = own
  end do
  call mpi_allreduce(total, own, 1, mpi_double_precision, mpi_sum, team, error)
  print *, own, step
  call mpi_finalize(error)
end program
