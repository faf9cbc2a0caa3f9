! Fortran's reductions and atomics, with results that depend on no order.
program forms
  use omp_lib
  implicit none
  integer, parameter :: n = 700
  real :: fixed(n), most
  real(8), allocatable :: grown(:, :), row(:)
  real(8) :: total
  complex :: wave
  integer :: i, j, least, counted
  allocate (grown(n, 3), row(-3:n))
  row = 3
  fixed = 1; grown = 2; most = -1; total = 0; wave = (1, 2); least = 99; counted = 0
  !$omp parallel do reduction(+ : total)
  do i = 1, n
    total = total + i
  end do
  !$omp parallel do reduction(max : most)
  do i = 1, n
    most = max(most, real(mod(i, 91)))
  end do
  !$omp parallel do reduction(min : least) reduction(+ : total, wave)
  do i = 1, n
    least = min(least, mod(i, 77) - 5); total = total + 1; wave = wave + cmplx(i, -i)
  end do
  !$omp parallel do reduction(+ : fixed, grown)
  do i = 1, 5 * n
    fixed(mod(i, n) + 1) = fixed(mod(i, n) + 1) + i
    grown(mod(i, n) + 1, mod(i, 3) + 1) = grown(mod(i, n) + 1, mod(i, 3) + 1) + i
  end do
  !$omp parallel do reduction(+ : row)
  do i = 1, 5 * n
    row(mod(i, n) - 3) = row(mod(i, n) - 3) + i
  end do
  print *, row(-3), row(n), sum(row)
  !$omp parallel do private(j)
  do i = 1, 5 * n
    j = mod(7 * i, n) + 1
    !$omp atomic
    grown(j, 2) = grown(j, 2) - i
    !$omp atomic
    counted = counted + 1
  end do
  print *, total, most, least, wave, counted
  print *, sum(fixed * [(mod(i, 5), i = 1, n)]), sum(grown(:, 1) - 2 * grown(:, 2) + 5 * grown(:, 3))
end program
