! A thread of a team ends the program with an error, for which libgfortran prints a backtrace.
program failing
   use omp_lib
   open (10, file='result')
   !$omp parallel num_threads(3)
   if (omp_get_thread_num() == 2) then
      write (10, '(a)') 'the matrix is singular'
      error stop 7
   end if
   !$omp end parallel
end program
