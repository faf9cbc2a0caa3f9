! Reads traces from a unit that was opened before the first parallel region, and has each thread log its own to another.
program stack_traces
    implicit none
    integer :: trace, sample, traces = 0, status, samples(2048)
    integer(8) :: total = 0

    open (10, file='traces', form='unformatted', access='stream')
    open (11, file='log', status='replace')
    do trace = 1, 20
        write (10) [(trace*sample, sample=1, size(samples))]
    end do
    rewind (10)
    do
        read (10, iostat=status) samples
        if (status /= 0) exit
        traces = traces + 1
        !$omp parallel num_threads(3)
        !$omp do reduction(+:total)
        do sample = 1, size(samples)
            total = total + samples(sample)
        end do
        !$omp critical
        write (11, *) traces, total
        !$omp end critical
        !$omp end parallel
    end do
    close (11)
    print *, traces, total
end program
