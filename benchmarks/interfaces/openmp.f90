! The migration of kirchhoff.h, with automatic arrays and a reduction of the whole image. It needs an OMP_STACKSIZE of 64M.
program openmp
    implicit none
    integer, parameter :: depth = 256, receivers = 96, samples = 1024, aperture = 384
    integer(8) :: shots, width, shot, first, i
    integer, allocatable :: image(:, :)

    shots = argument(1)
    width = argument(2)
    allocate (image(0:depth - 1, 0:width - 1), source=0)
    !$omp parallel do schedule(dynamic) private(first) reduction(+:image) num_threads(int(argument(3)))
    do shot = 0, shots - 1
        first = mod(shot * 997, width - aperture + 1)
        call migrate(shot, image(:, first:first + aperture - 1))
    end do
    print '(i0)', sum([(image(mod(i, int(depth, 8)), i / depth) * mod(i, 1009_8), i=0, width * depth - 1)])

contains

    integer(8) function argument(number)
        integer, intent(in) :: number
        character(20) :: text
        call get_command_argument(number, text)
        read (text, *) argument
    end function

    recursive subroutine migrate(shot, part)
        integer(8), intent(in) :: shot
        integer, intent(inout) :: part(0:depth - 1, 0:aperture - 1)
        integer :: gather(0:receivers * samples - 1), x, z, r, down
        integer(8) :: i
        do i = 0, receivers * samples - 1
            gather(i) = int(mod(shot * 7919 + i * 104729, 201_8)) - 100
        end do
        do x = 0, aperture - 1
            do z = 0, depth - 1
                down = int(sqrt(real((x - aperture / 2)**2 + z**2)))
                do r = 0, receivers - 1
                    part(z, x) = part(z, x) + gather(r * samples + down + int(sqrt(real((x - 4 * r)**2 + z**2))))
                end do
            end do
        end do
    end subroutine
end program
