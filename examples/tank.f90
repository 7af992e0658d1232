! A hump of water collapses in a closed tank. The ranks share out its rows.
! This is ordinary Fortran with MPI, and knows nothing of Ebbtide.
program tank
  use mpi
  implicit none
  real(8), parameter :: gravity = 9.81d0, dx = 1, dt = 0.05d0
  real(8), allocatable, dimension(:, :) :: eta, u, v, depth, friction
  integer :: nx = 48, ny = 32, steps = 400
  integer :: rank, ranks, south, north, first, rows, i, j, step, error

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  call mpi_comm_size(mpi_comm_world, ranks, error)
  call read_arguments()
  first = ny * rank / ranks
  rows = ny * (rank + 1) / ranks - first
  south = merge(rank - 1, mpi_proc_null, rank > 0)
  north = merge(rank + 1, mpi_proc_null, rank < ranks - 1)

  allocate (eta(nx, 0:rows + 1), depth(nx, 0:rows + 1), friction(nx, rows))
  allocate (u(0:nx, rows), v(nx, 0:rows + 1))
  eta = 0; u = 0; v = 0; friction = 0.01d0
  do j = 0, rows + 1
    do i = 1, nx
      depth(i, j) = 2 - 1.5d0 * i / nx
      eta(i, j) = 0.2d0 * exp(-((i - 0.3d0 * nx)**2 + (first + j - 0.4d0 * ny)**2) / 20)
    end do
  end do

  do step = 1, steps
    call exchange(eta)
    do j = 1, rows
      do i = 1, nx
        if (i < nx) call accelerate(u(i, j), eta(i + 1, j) - eta(i, j), friction(i, j))
        if (first + j < ny) call accelerate(v(i, j), eta(i, j + 1) - eta(i, j), friction(i, j))
      end do
    end do
    call exchange(v)
    do j = 1, rows
      do i = 1, nx
        eta(i, j) = eta(i, j) - dt / dx * (u(i, j) - u(i - 1, j) + v(i, j) - v(i, j - 1))
      end do
    end do
  end do

  print *, sum(eta(:, 1:rows)**2)
  call mpi_finalize(error)

contains

  subroutine read_arguments()
    character(len=20) :: words(3)
    if (command_argument_count() < 3) return
    do i = 1, 3
      call get_command_argument(i, words(i))
    end do
    read (words, *) nx, ny, steps
  end subroutine

  ! The flow through a face is its speed times the depth.
  subroutine accelerate(flow, rise, drag)
    real(8), intent(inout) :: flow
    real(8), intent(in) :: rise, drag
    flow = flow - dt * gravity * depth(i, j) * rise / dx
    flow = flow / (1 + dt * drag * sqrt(flow**2 + 1d-4) / depth(i, j)**2)
  end subroutine

  subroutine exchange(field)
    real(8), intent(inout) :: field(nx, 0:rows + 1)
    call mpi_sendrecv(field(1, 1), nx, mpi_real8, south, 0, field(1, rows + 1), nx, mpi_real8, &
                      north, 0, mpi_comm_world, mpi_status_ignore, error)
    call mpi_sendrecv(field(1, rows), nx, mpi_real8, north, 1, field(1, 0), nx, mpi_real8, &
                      south, 1, mpi_comm_world, mpi_status_ignore, error)
  end subroutine
end program
