! The features of OpenMP in Fortran, timed as in features.h. table.py runs it.
program features
  use omp_lib
  use iso_fortran_env, only: error_unit
  implicit none
  integer, parameter :: workers = 4, small = 64, large = 2**21, cells = 2**20
  character(20), parameter :: names(*) = [character(20) :: 'barrier', 'mutex', 'atomic', 'reduce_scalar', 'reduce_array', &
    'malloc_small', 'malloc_large', 'write_small', 'write_large', 'read_small', 'read_large', 'create_file', 'print', &
    'write_text', 'format', 'random']
  character(20) :: name
  real(8) :: total = 0, seconds
  real :: image(cells) = 0

  call get_command_argument(1, name)
  if (name == '') print '(a)', names
  !$omp parallel num_threads(workers)
  if (any(names == name)) call measure(omp_get_thread_num())
  !$omp end parallel

contains

  subroutine measure(me)
    integer, intent(in) :: me
    integer :: rounds, round
    real(8) :: start
    real, allocatable :: buffer(:)
    allocate (buffer(large), source=1.0)
    if (name == 'write_text') then
      open (20 + me, file='output'//achar(48 + me), status='replace')
    else if (name(1:5) == 'write' .or. name(1:4) == 'read') then
      open (20 + me, file='output'//achar(48 + me), access='stream', status='replace')
      write (20 + me) buffer
    end if
    rounds = 1
    do
      !$omp barrier
      start = omp_get_wtime()
      do round = 1, rounds
        call once(me, buffer)
      end do
      !$omp barrier
      if (me == 0) seconds = omp_get_wtime() - start
      !$omp barrier
      if (seconds > 0.1 .and. rounds > 1) exit
      rounds = 4*rounds
    end do
    if (me == 0) write (error_unit, '(f0.4, a)') seconds/rounds*1e6, ' us'
  end subroutine

  subroutine once(me, buffer)
    integer, intent(in) :: me
    real, intent(inout) :: buffer(large)
    real, allocatable :: scratch(:)
    character(40) :: text
    integer :: index
    select case (name)
    case ('barrier')
      !$omp barrier
    case ('mutex')
      !$omp critical
      total = total/2 + me
      buffer(1) = real(total)
      !$omp end critical
    case ('atomic')
      !$omp atomic
      total = total + 1
    case ('reduce_scalar')
      !$omp do reduction(+:total)
      do index = 1, workers
        total = total + index
      end do
    case ('reduce_array')
      call reduce_array(me)
    case ('malloc_small', 'malloc_large')
      scratch = buffer(:merge(small, large, name == 'malloc_small'))
      buffer(1) = scratch(me + 2)
    case ('write_small', 'write_large')
      write (20 + me) buffer(:merge(small, large, name == 'write_small'))
    case ('read_small', 'read_large')
      read (20 + me, pos=1) buffer(:merge(small, large, name == 'read_small'))
    case ('create_file')
      open (20 + me, file='output'//achar(48 + me), status='replace')
      close (20 + me)
    case ('print')
      print *, 'worker', me, 'has', 0.5
    case ('write_text')
      write (20 + me, *) 'worker', me, 'has', 0.5
    case ('format')
      write (text, '(a, i5.5)') 'shot', me
    case ('random')
      call random_number(buffer(1))
    end select
  end subroutine

  subroutine reduce_array(me)
    integer, intent(in) :: me
    integer :: index
    !$omp do reduction(+:image)
    do index = 1, workers
      image = image + 0.3 + me
    end do
  end subroutine
end program
