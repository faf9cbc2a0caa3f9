! Fortran's ways to synchronise are calls that spy.c sees.
module board
  integer, volatile :: ready = 0
  integer :: turn = 0
  interface
    integer function calls() bind(c)
    end function
  end interface
end module

program flags
  use board
  integer :: seen
  ready = 2
  if (calls() /= 1) error stop "a volatile store"
  seen = ready
  if (calls() /= 1 .or. seen /= 2) error stop "a volatile load"
  !$omp atomic write
  turn = 3
  !$omp atomic read
  seen = turn
  if (calls() /= 2 .or. seen /= 3) error stop "atomics"
end program
