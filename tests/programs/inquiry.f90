! Opens a work file, and when `one` exists asks which unit has it, and deletes it. It ends when `two` exists.
program inquiry
  use iso_c_binding
  interface
    integer(c_int) function pipe(ends) bind(c)
      import
      integer(c_int) :: ends(2)
    end function
    integer(c_int) function close_end(number) bind(c, name='close')
      import
      integer(c_int), value :: number
    end function
  end interface
  integer(c_int) :: ends(2), number
  open (17, file='work'); write (17, *) 1; flush (17)
  call gate('one')
  if (pipe(ends) /= 0) stop 1
  if (close_end(ends(2)) /= 0) stop 1 ! The other end puts later checkpoints off.
  inquire (file='work', number=number)
  close (17, status='delete')
  call gate('two')
  print '(i0)', number
contains
  subroutine gate(name)
    character(*) :: name
    write (0, '(2a)') 'at ', name
    do while (access(name, ' ') /= 0)
      call sleep(1)
    end do
  end subroutine
end program
