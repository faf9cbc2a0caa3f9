! A thread other than main writes to a scratch unit, and reads that back.
program scratch
  use omp_lib
  implicit none
  integer :: unit, number
  !$omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) then
    open (newunit=unit, status='scratch')
    write (unit, *) 7
    rewind (unit)
    read (unit, *) number
    close (unit)
  end if
  !$omp end parallel
  print *, number
end program
