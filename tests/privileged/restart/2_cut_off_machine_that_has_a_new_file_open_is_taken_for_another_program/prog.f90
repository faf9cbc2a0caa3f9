program shots
  character(16) :: status, name
  logical :: cued = .false.
  real, allocatable :: wavefield(:)
  allocate(wavefield(100000000), source=1.)
  call get_command_argument(1, status)
  do i = 10, 19
    write(name, '(a,i2,a)') 'shot', i, '.bin'
    open(i, file=name, access='stream', status=status)
  end do
  write(0, '(a)') 'at shot'
  do while (.not. cued)
    call sleep(1)
    inquire(file='shot.cue', exist=cued)
  end do
  print '(a,f4.1)', 'RIGHT', maxval(wavefield)
end
