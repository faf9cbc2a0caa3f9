! The constructs in Fortran, with its own forms: workshare, common blocks, allocatable arrays and the omp_ names.
program constructs
  use omp_lib
  implicit none
  integer, parameter :: n = 300
  integer, allocatable, save :: spare(:)
  !$omp threadprivate(spare)

  call loops
  call callbacks
  call exclusion
  call private_data
  call settings

contains

  subroutine loops
    real(8), allocatable :: a(:, :), b(:, :)
    real(8) :: total, largest
    integer :: i, j, last, trail, bins(0:3)
    allocate (a(n, n), b(n, n))
    total = 0; largest = 0; bins = 0; trail = 0
    call omp_set_schedule(omp_sched_guided, 4)
    !$omp parallel
    !$omp do collapse(2) schedule(dynamic, 50)
    do j = 1, n
      do i = 1, n
        a(i, j) = mod(i*j, 17)
      end do
    end do
    !$omp workshare
    b = 2*a + 1
    where (b > 20) b = -b
    !$omp end workshare
    !$omp do schedule(runtime) reduction(+:total, bins) reduction(max:largest) lastprivate(last)
    do j = n, 1, -3
      total = total + sum(b(:, j))
      largest = max(largest, maxval(b(:, j)))
      bins(mod(j, 4)) = bins(mod(j, 4)) + 1
      last = j
    end do
    !$omp do ordered schedule(dynamic)
    do i = 1, 8
      !$omp ordered
      trail = 10*trail + i
      !$omp end ordered
    end do
    !$omp end parallel
    print *, total, largest, bins, last, trail
  end subroutine

  subroutine exclusion
    integer(omp_lock_kind) :: lock
    integer(omp_nest_lock_kind) :: nestable
    integer :: counts(7), chosen(2)
    counts = 0
    call omp_init_lock(lock)
    call omp_init_nest_lock(nestable)
    !$omp parallel private(chosen)
    !$omp single
    chosen = [3, 4]
    !$omp task shared(counts)
    counts(6) = 9
    !$omp end task
    !$omp end single copyprivate(chosen)
    !$omp atomic
    counts(7) = counts(7) + chosen(1)
    !$omp critical (tally)
    counts(1) = counts(1) + chosen(2)
    !$omp end critical (tally)
    if (.not. omp_test_lock(lock)) call omp_set_lock(lock)
    counts(2) = counts(2) + omp_get_thread_num()
    call omp_unset_lock(lock)
    call omp_set_nest_lock(nestable)
    counts(3) = counts(3) + omp_test_nest_lock(nestable)
    call omp_unset_nest_lock(nestable)
    call omp_unset_nest_lock(nestable)
    !$omp sections
    counts(4) = 1
    !$omp section
    counts(5) = 2
    !$omp end sections
    !$omp end parallel
    call omp_destroy_lock(lock)
    call omp_destroy_nest_lock(nestable)
    print *, counts
  end subroutine

  subroutine private_data
    integer :: seen(0:63), seeds(3)
    common /random/ seeds
    !$omp threadprivate(/random/)
    seen = 0
    seeds = [1, 20, 300]
    spare = [4000, 50000]
    !$omp parallel copyin(/random/, spare)
    seeds(1) = omp_get_thread_num()
    !$omp end parallel
    !$omp parallel
    seen(omp_get_thread_num()) = sum(seeds) + sum(spare)
    !$omp end parallel
    print *, seen(:omp_get_max_threads() - 1)
  end subroutine

  subroutine settings
    integer(omp_sched_kind) :: kind
    integer :: chunk, places(0:1, 0:2)
    call omp_get_schedule(kind, chunk)
    call omp_set_num_threads(3_8)
    call omp_set_max_active_levels(2)
    call omp_set_dynamic(.false.)
    !$omp parallel
    !$omp parallel num_threads(2)
    places(omp_get_thread_num(), omp_get_ancestor_thread_num(1)) = &
      1000*omp_get_team_size(1) + 100*omp_get_num_threads() + 10*omp_get_level() + merge(1, 0, omp_in_parallel())
    !$omp end parallel
    !$omp end parallel
    print *, kind, chunk, omp_get_max_threads(), omp_get_dynamic(), omp_in_parallel(), places
  end subroutine

end program

! An internal procedure that is passed as an argument is called through code on its host's stack.
subroutine callbacks
  real :: scale, values(8)
  real, external :: apply
  scale = 2
  scale = apply(scaled, 1.5)
  !$omp parallel do
  do i = 1, 8
    values(i) = apply(scaled, real(i))
  end do
  print *, values
contains
  real function scaled(x)
    scaled = scale*x
  end function
end subroutine

real function apply(given, x)
  procedure(real) :: given
  apply = given(x)
end function
