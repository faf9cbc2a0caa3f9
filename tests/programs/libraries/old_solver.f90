! It opens its log at the first call, and never closes it.
subroutine shot() bind(c)
  logical, save :: is_first = .true.
  if (is_first) open(11, file='solver.log', status='replace')
  is_first = .false.
  write(11, *) 'a shot'
end
