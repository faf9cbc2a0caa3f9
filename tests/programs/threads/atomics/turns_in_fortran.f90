! An OpenMP pipeline whose turn is read and written by `omp atomic`, with flushes.
program turns_in_fortran
    use omp_lib
    implicit none
    integer, parameter :: threads = 4, rounds = 15
    integer :: row(6000) = 0, turn = 0, stale = 0, step, seen

    !$omp parallel num_threads(threads) private(step, seen) reduction(+ : stale)
    do step = omp_get_thread_num(), threads * rounds - 1, threads
        seen = -1
        do while (seen /= step)
            !$omp atomic read
            seen = turn
            !$omp flush
        end do
        if (any(row /= step)) stale = stale + 1
        row = step + 1
        !$omp flush release
        !$omp atomic write
        turn = step + 1
    end do
    !$omp end parallel
    print '(i0, a, i0, a)', stale, ' stale after ', turn, ' turns'
end program
