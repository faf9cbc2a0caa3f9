! It logs all that it can remember from one call to the next, and never closes the log.
subroutine shot() bind(c)
  integer, save :: calls = 0
  logical :: was_open
  calls = calls + 1
  inquire(11, opened=was_open)
  if (.not. was_open) open(11, file='solver.log', position='append')
  write(11, *) calls, was_open, irand()
end
