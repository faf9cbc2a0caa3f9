! Each thread in turn writes to the usual units of the standard output and error, and to two others.
program chosen_units
   use omp_lib
   implicit none
   integer :: turn, at
   integer, parameter :: units(4) = [0, 6, 8, 9]
   !$omp parallel num_threads(3) private(turn, at)
   do turn = 0, 2
      if (omp_get_thread_num() == turn) then
         do at = 1, size(units)
            write (units(at), '(i0, 1x, i0)') units(at), turn
         end do
      end if
      !$omp barrier
   end do
   !$omp end parallel
end program
