! A Fortran unit works from any thread. With an argument, a thread makes an error that nothing catches.
program any_unit
  use omp_lib
  implicit none
  integer, parameter :: threads = 8, lines = 25
  integer :: i, j, n, total, status, scratch, own, numbers(4, 6), counted(threads)
  integer(8) :: bytes
  real(10) :: long
  complex :: pair(3)
  logical :: is_open, flag
  character(80) :: text, message
  character(5) :: words(3)
  real(8), allocatable :: field(:), again(:)

  call omp_set_num_threads(threads)
  open (10, file='lines.txt', status='replace')
  !$omp parallel private(i)
  do i = 1, lines
    write (10, '(i3, 1x, i3, 1x, a)') omp_get_thread_num(), i, label(i)
  end do
  !$omp end parallel

  if (command_argument_count() > 0) then
    !$omp parallel
    if (omp_get_thread_num() == 3) open (11, file='no/such/file', status='old')
    !$omp end parallel
  end if

  ! Each line is read once, by whichever thread comes.
  rewind (10)
  counted = 0
  total = 0
  !$omp parallel private(i, j, text, status) reduction(+:total, counted)
  do
    read (10, *, iostat=status) i, j, text
    if (status /= 0) exit
    if (text == label(j)) counted(i + 1) = counted(i + 1) + 1
    total = total + j
  end do
  !$omp end parallel
  print *, counted, total

  ! One thread opens, the next writes, and a third reads.
  numbers = reshape([(i, i = 1, 24)], shape(numbers))
  allocate (field(300000), again(300000))
  field = [(i / 7d0, i = 1, size(field))]
  !$omp parallel private(i)
  if (omp_get_thread_num() == 1) then
    open (newunit=scratch, status='scratch')
    open (newunit=own, file='field.bin', form='unformatted', access='stream', status='replace')
  end if
  !$omp barrier
  if (omp_get_thread_num() == 2) then
    write (scratch, *) 3, numbers(2, 1:5:2), 1.5_10, [(cmplx(i, -i), i = 1, 3)], .true.
    write (scratch, '(3a5)', advance='no') ['one  ', 'two  ', 'three']
    write (scratch, '(a)') ''
    write (scratch, '(12i3)') numbers(4:1:-2, :)
    write (own) field, numbers(1:2, 2:3)
    flush (own)
    call flush (scratch)
  end if
  !$omp barrier
  if (omp_get_thread_num() == 7) then
    rewind (scratch)
    read (scratch, *) n, (numbers(1, i), i = 1, n), long, pair, flag
    read (scratch, '(3a5)') words(3:1:-1)
    read (scratch, '(12i3)') numbers(2:3, :)
    backspace (scratch)
    read (scratch, *, iostat=status, iomsg=message) flag, flag
    print *, status, trim(message)
    read (scratch, *, end=20) n
    print *, 'not at the end'
20  read (own, pos=1) again
    inquire (own, name=text, size=bytes, opened=is_open, access=message)
    print *, trim(text), bytes, is_open, trim(message), ftell(own)
    open (12, file='no/such/file', status='old', iostat=status, iomsg=message)
    print *, status, trim(message)
    close (own, status='delete')
  end if
  !$omp end parallel
  inquire (file='field.bin', exist=is_open)
  print *, numbers, long, pair, words, all(again == field), is_open

  ! The standard output follows its unit.
  open (6, file='printed.txt', status='replace')
  !$omp parallel
  print '(a)', 'redirected'
  !$omp end parallel

contains

  function label(i)
    integer, intent(in) :: i
    character(8) :: label
    write (label, '(a, i0)') 'line', i
  end function

end program
