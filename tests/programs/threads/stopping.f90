! One thread says STOP, while the others print or write to a file that the library has numbered.
program stopping
  use omp_lib
  implicit none
  integer :: results, log, i
  call execute_command_line('mkdir out')
  open(newunit=results, file='out/results')
  open(newunit=log, status='scratch')
  do i = 1, 100
    write(results, *) 'iteration', i
  end do
  !$omp parallel num_threads(4) private(i)
  if (omp_get_thread_num() == command_argument_count()) then
    call sleep(1)
    stop
  end if
  do
    write(0, *) 'a step'
    if (omp_get_thread_num() == 3) write(log, *) 'a step'
    do i = 1, 20000
      if (omp_get_wtime() < 0) exit
    end do
  end do
  !$omp end parallel
end program
