! A library such as Python loads, which draws from a fixed seed.
subroutine draw() bind(c)
  integer, allocatable :: seed(:)
  integer :: words
  real :: noise(3)
  call random_seed(size=words)
  allocate(seed(words), source=7)
  call random_seed(put=seed)
  call random_number(noise)
  print '(3f9.6)', noise
end subroutine
