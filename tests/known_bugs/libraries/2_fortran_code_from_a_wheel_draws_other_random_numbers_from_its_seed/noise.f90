! Seeds the generator, and gives its first number.
real(8) function noise() bind(c)
  integer :: length
  integer, allocatable :: seed(:)
  call random_seed(size=length)
  allocate(seed(length), source=42)
  call random_seed(put=seed)
  call random_number(noise)
end function
