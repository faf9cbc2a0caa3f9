program prog
    character(8) :: shot
    call get_environment_variable('SHOT', shot)
    write (0, '(a)') 'at one'
    flush (0)
    do while (access('one', ' ') /= 0)
        call sleep(1)
    end do
    print '(a)', 'RESTART FILE UPDATED'
end program
