! Threads print numbered lines in turn, and then a child and the first thread print one each.
!$omp parallel do ordered
do line = 1, 2000
  !$omp ordered
  print *, line
  !$omp end ordered
end do
call execute_command_line("echo child")
print *, "end"
end
