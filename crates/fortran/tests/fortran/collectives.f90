! Stops if any of MPI's calls gives a wrong answer. Its `unit` is 1, but is traced.
program collectives
  implicit none
  include 'mpif.h'
  integer :: rank, ranks, e, i, half, column, extents(2), place(2), grid, other, requests(4)
  integer :: status(mpi_status_size), counts(6), starts(6), sizes(6)
  real(8) :: unit, a(3, 4), b(3, 4), all(30), own(6), total
  character(len=5) :: name
  logical :: flag, every
  call mpi_init(e)
  call mpi_comm_rank(mpi_comm_world, rank, e)
  call mpi_comm_size(mpi_comm_world, ranks, e)
  own = unit * (10 * rank + [(i, i = 1, 6)])

  call mpi_allgather(own, 2, mpi_real8, all, 2, mpi_real8, mpi_comm_world, e)
  if (any(all(:2 * ranks) /= [(10 * i + 1, 10 * i + 2, i = 0, ranks - 1)])) stop
  call mpi_scatter(all, 2, mpi_real8, a(2, 3), 2, mpi_real8, ranks - 1, mpi_comm_world, e)
  if (any(a(2:3, 3) /= own(1:2))) stop
  call mpi_allgather(rank + 1, 1, mpi_integer, counts, 1, mpi_integer, mpi_comm_world, e)
  starts(:ranks) = [(sum(counts(:i - 1)) + i, i = 1, ranks)]
  all = -1
  call mpi_gatherv(own, rank + 1, mpi_real8, all, counts, starts, mpi_real8, 0, mpi_comm_world, e)
  if (rank == 0 .and. (all(1) /= -1 .or. all(starts(ranks) + ranks) /= 11 * ranks - 10)) stop
  call mpi_allgatherv(own, rank + 1, mpi_real8, all, counts, starts, mpi_real8, mpi_comm_world, e)
  if (all(starts(ranks) + 1) /= 10 * ranks - 9) stop
  call mpi_gather(int(own(1)), 1, mpi_integer, sizes, 1, mpi_integer, 0, mpi_comm_world, e)
  if (rank == 0 .and. sizes(ranks) /= 10 * ranks - 9) stop

  total = -1
  call mpi_reduce(own(2), total, 1, mpi_real8, mpi_max, ranks - 1, mpi_comm_world, e)
  if (total /= merge(10 * ranks - 8, -1, rank == ranks - 1)) stop
  flag = own(1) < 5
  call mpi_allreduce(flag, every, 1, mpi_logical, mpi_land, mpi_comm_world, e)
  if (every .neqv. ranks == 1) stop
  if (rank == ranks - 1) name = 'last'
  call mpi_bcast(name, 5, mpi_character, ranks - 1, mpi_comm_world, e)
  if (rank == ranks - 1) total = own(3)
  call mpi_bcast(total, 1, mpi_real8, ranks - 1, mpi_comm_world, e)
  if (name /= 'last' .or. total /= 10 * ranks - 7) stop

  call mpi_comm_split(mpi_comm_world, mod(rank, 2), -rank, half, e)
  call mpi_comm_rank(half, other, e)
  call mpi_allreduce(own(1), total, 1, mpi_real8, mpi_min, half, e)
  if (other /= (ranks - 1 - rank) / 2 .or. total /= 10 * mod(rank, 2) + 1) stop

  extents = 0
  call mpi_dims_create(ranks, 2, extents, e)
  call mpi_cart_create(mpi_comm_world, 2, extents, [.false., .true.], .false., grid, e)
  call mpi_cart_coords(grid, rank, 2, place, e)
  call mpi_cart_rank(grid, place + [0, extents(2)], other, e)
  if (ranks == 6 .and. any([extents, place, other] /= [3, 2, rank / 2, mod(rank, 2), rank])) stop
  call mpi_cart_shift(grid, 0, 1, i, other, e)
  if (ranks == 6 .and. other /= merge(mpi_proc_null, rank + 2, rank > 3)) stop

  ! Two messages with one envelope, of which the second is waited for first.
  a = reshape([own, -own], [3, 4]); b = 0
  call mpi_type_vector(4, 1, 3, mpi_real8, column, e)
  call mpi_type_commit(column, e)
  other = mod(rank + ranks - 1, ranks)
  call mpi_irecv(b(3, 1), 1, column, other, 7, mpi_comm_world, requests(1), e)
  call mpi_irecv(total, 1, mpi_real8, other, 7, mpi_comm_world, requests(2), e)
  call mpi_isend(a(2, 1), 1, column, mod(rank + 1, ranks), 7, mpi_comm_world, requests(3), e)
  call mpi_send(own(6), 1, mpi_real8, mod(rank + 1, ranks), 7, mpi_comm_world, e)
  call mpi_wait(requests(2), status, e)
  call mpi_waitall(3, requests, mpi_statuses_ignore, e)
  if (any(b(3, :) /= ([2, 5, 2, 5] + 10 * other) * [1, 1, -1, -1]) .or. any(b(:2, :) /= 0)) stop
  if (total /= 10 * other + 6 .or. status(mpi_source) /= other) stop
  call mpi_finalize(e)
  unit = 42 * unit
end program
