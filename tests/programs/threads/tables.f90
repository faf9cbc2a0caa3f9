! Each thread prints small tables, with one statement to a table.
program tables
  implicit none
  integer :: i, k
  call execute_command_line('mkdir out')
  !$omp parallel do private(k) num_threads(4)
  do i = 1, 400
    write (*, '(a/(3i3))') 'table', (k, k=1, 9)
  end do
end program
