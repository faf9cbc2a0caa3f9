! A single rank's collectives, through the bindings for Fortran.
program hybrid
  use mpi
  implicit none
  integer :: error, level, rank, ranks, all, i, total, types(16)
  integer :: grid, column, before, after, requests(2), statuses(MPI_STATUS_SIZE, 2)
  integer(1) :: from(64), to(64)
  call MPI_Init_thread(MPI_THREAD_FUNNELED, level, error)
  call MPI_Comm_dup(MPI_COMM_WORLD, all, error)
  call MPI_Comm_rank(all, rank, error)
  call MPI_Comm_size(all, ranks, error)
  total = 0
  !$omp parallel do reduction(+:total)
  do i = 1, 6000
    total = total + i
    if (i == 1) call MPI_Barrier(all, error)
  end do
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, all, error)
  print *, level, rank, ranks, total, error
  types = [MPI_CHARACTER, MPI_LOGICAL, MPI_INTEGER, MPI_INTEGER1, MPI_INTEGER2, MPI_INTEGER4, MPI_INTEGER8, MPI_REAL, MPI_REAL4, &
           MPI_REAL8, MPI_DOUBLE_PRECISION, MPI_COMPLEX, MPI_COMPLEX16, MPI_DOUBLE_COMPLEX, MPI_2REAL, MPI_2DOUBLE_PRECISION]
  from = 1
  do i = 1, size(types)
    to = 0
    call MPI_Gatherv(from, 2, types(i), to, [2], [1], types(i), 0, all, error)
    print *, findloc(to, 1), count(to == 1)
  end do
  call MPI_Type_vector(4, 1, 3, MPI_INTEGER1, column, error)
  call MPI_Type_commit(column, error)
  to = 0
  call MPI_Gather([integer(1) :: 1, 2, 3, 4], 4, MPI_INTEGER1, to, 1, column, 0, all, error)
  print *, to(:12)
  call MPI_Cart_create(all, 2, [1, 1], [.false., .true.], .true., grid, error)
  call MPI_Type_create_subarray(2, [8, 8], [1, 8], [0, 0], MPI_ORDER_FORTRAN, MPI_INTEGER1, column, error)
  call MPI_Type_commit(column, error)
  call MPI_Cart_shift(grid, 0, 1, before, after, error)
  to = 0
  call MPI_Isend(from, 1, column, after, 5, grid, requests(1), error)
  call MPI_Irecv(to, 1, column, before, 5, grid, requests(2), error)
  call MPI_Waitall(2, requests, statuses, error)
  call MPI_Type_free(column, error)
  print *, sum(to), statuses(MPI_SOURCE, 2), requests == MPI_REQUEST_NULL, column == MPI_DATATYPE_NULL
  call MPI_Cart_shift(grid, 1, 1, before, after, error)
  call MPI_Sendrecv(from, 3, MPI_REAL, after, 5, to, 3, MPI_REAL, before, 5, grid, statuses(:, 1), error)
  print *, sum(to), statuses(MPI_SOURCE, 1), statuses(MPI_TAG, 1)
  call MPI_Comm_free(all, error)
  call MPI_Finalize(error)
  print *, all == MPI_COMM_NULL
end program
