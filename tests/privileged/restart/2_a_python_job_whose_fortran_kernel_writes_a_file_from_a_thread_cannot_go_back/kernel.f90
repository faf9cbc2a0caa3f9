! The second thread computes for long, and then writes its shot. The first is done already, and waits for it.
subroutine kernel() bind(c)
  use omp_lib
  interface
    subroutine gate() bind(c)
    end subroutine
  end interface
  integer :: unit
  !$omp parallel num_threads(2) private(unit)
  if (omp_get_thread_num() == 1) then
#ifdef WRITES_BEFORE
    open(newunit=unit, file='earlier')
    close(unit)
#endif
    call gate()
    open(newunit=unit, file='shot')
    write(unit, '(a)') 'RIGHT the shot is written'
    close(unit)
  end if
  !$omp end parallel
end subroutine
