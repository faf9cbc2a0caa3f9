! Thread 1 does what programs mostly leave to thread 0: it seeds the generator, reads the input, and runs a command.
program elsewhere
  use omp_lib
  implicit none
  integer, allocatable :: seed(:)
  integer :: words, round, number, copied
  integer, save :: total = 0
  integer(2) :: offset
  real :: noise(3)
  call random_seed(size=words)
  allocate(seed(words), source=7)
  !$omp parallel num_threads(3) private(round, number)
  if (omp_get_thread_num() == 1) call random_seed(put=seed)
  do round = 1, 20
    if (omp_get_thread_num() == 1) then
      read (5, *) number
      total = total + number
    end if
    !$omp barrier
  end do
  if (omp_get_thread_num() == 1) then
    open(11, file='total')
    write(11, *) total
    call ftell(11, offset)
    call system('cp total copy')
    close(11, status='delete')
    open(11, file='copy')
    read(11, *) copied
    close(11, status='delete')
  end if
  !$omp end parallel
  call random_number(noise)
  call srand(2147483647)
  number = irand()
  print '(3i6,3f9.6)', copied, offset, irand(), noise
end program
