! As much of MPI as ring.f90 needs on one rank.
module mpi
  implicit integer (a-z)
  parameter (mpi_comm_world = 0, mpi_integer = 0, mpi_double_precision = 0, mpi_sum = 1, mpi_max = 2)
  parameter (mpi_status_ignore = 0, mpi_statuses_ignore = 0)
  real(8), parameter :: mpi_in_place = -1
  real(8), pointer :: waiting
contains
  subroutine mpi_init(e); end subroutine
  subroutine mpi_finalize(e); end subroutine
  subroutine mpi_comm_size(c, n, e); n = 1; end subroutine
  subroutine mpi_comm_rank(c, n, e); n = 0; end subroutine
  subroutine mpi_dims_create(n, d, x, e); dimension x(1); end subroutine
  subroutine mpi_cart_create(c, d, x, p, r, t, e); dimension x(1); logical p(1), r; end subroutine
  subroutine mpi_cart_shift(c, d, s, l, r, e); end subroutine
  subroutine mpi_bcast(x, n, t, r, c, e); class(*) x; end subroutine
  subroutine mpi_irecv(x, n, t, p, g, c, r, e); real(8), target :: x; waiting => x; end subroutine
  subroutine mpi_isend(x, n, t, p, g, c, r, e); real(8) x; waiting = x; end subroutine
  subroutine mpi_sendrecv(x, n, t, p, g, y, m, u, q, h, c, s, e); real(8) x, y; y = x; end subroutine
  subroutine mpi_waitall(n, r, s, e); dimension r(2); end subroutine
  subroutine mpi_allreduce(x, y, n, t, o, c, e); real(8) x, y; if (x /= mpi_in_place) y = x; end subroutine
end module
