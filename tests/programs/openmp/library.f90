! The threads take turns to use what libgfortran keeps for a whole process.
program library
  use omp_lib
  implicit none
  integer :: seed(64), turn
  character(20) :: argument
  real(8) :: one, several(2)

  seed = 7
  call random_seed(put=seed)
  call srand(5)
  !$omp parallel private(turn, argument, one, several)
  do turn = 0, omp_get_num_threads() - 1
    !$omp barrier
    if (omp_get_thread_num() == turn) then
      call get_command_argument(2, argument)
      call random_number(one)
      call random_number(several)
      print *, command_argument_count(), argument, one, several, rand(), irand()
    end if
  end do
  !$omp end parallel
  print *, rand(1), irand(-3), rand(0)
end program
