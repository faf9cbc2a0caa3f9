! Opens a unit with the first argument as its ASYNCHRONOUS, in the thread that the second names.
program asynchronous
  use omp_lib
  implicit none
  character(8) :: choice, opener

  call get_command_argument(1, choice)
  call get_command_argument(2, opener)
  !$omp parallel num_threads(2)
  if ((omp_get_thread_num() == 0) .eqv. (opener == 'main')) open (10, status='scratch', asynchronous=choice)
  !$omp end parallel
  write (10, *) 1
  close (10)
end program
