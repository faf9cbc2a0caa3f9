! Each shot has a folder. One thread at a time enters it, reads and writes there, and leaves it again.
program folders
  implicit none
  character(20) :: folder
  integer :: shot, u, source(4)
  !$omp parallel do private(u, folder)
  do shot = 1, 4
    write(folder, '(a,i0)') 'shot', shot
    !$omp critical
    call chdir(folder)
    open(newunit=u, file='source', status='old')
    read(u, *) source(shot)
    close(u)
    write(20, '(i0)') shot
    close(20)
    call chdir('..')
    !$omp end critical
  end do
  print '(4i2)', source
end program
