! What wheels.c calls.
subroutine begin(number) bind(c)
  integer, value :: number
  integer :: seed(64)
  seed = number
  call random_seed(put=seed)
  open (10, file=char(48 + number), status="replace")
end subroutine

subroutine draw(number) bind(c)
  integer, value :: number
  real :: noise
  call random_number(noise)
  write (10, *) number + noise
end subroutine

subroutine note(number) bind(c)
  integer, value :: number
  write (10, *) number
end subroutine

subroutine report(number) bind(c)
  integer, value :: number
  real :: noted(2)
  rewind (10)
  read (10, *) noted
  print *, number, noted
  flush (6)
end subroutine
