! A thread's statements on a file heed its rounding mode, and leave it their flags and errno.
program rounded
  use ieee_arithmetic
  use omp_lib
  implicit none
  intrinsic ierrno
  character(8) :: down, nearest
  integer :: unit, error, number
  logical :: underflow
  real :: tiny_value
  !$omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) then
    open (newunit=unit, file='numbers.txt')
    call ieee_set_rounding_mode(ieee_down)
    write (unit, '(f3.1)') 0.26
    call ieee_set_rounding_mode(ieee_nearest)
    write (unit, '(f3.1)') 0.26
    write (unit, '(a)') '1e-50'
    rewind (unit)
    read (unit, '(a)') down, nearest
    call ieee_set_flag(ieee_all, .false.)
    read (unit, *) tiny_value
    call ieee_get_flag(ieee_underflow, underflow)
    open (99, file='missing', status='old', iostat=error)
    number = ierrno()
  end if
  !$omp end parallel
  print *, down, nearest, underflow, number
end program
