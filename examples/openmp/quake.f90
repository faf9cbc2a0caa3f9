! A shot is fired above a faster layer of rock, and the program draws the wavefronts. It is plain OpenMP:
!
!     lockclock fc -O3 -fopenmp quake.f90 && lockclock run --nodes 4 -- ./a.out [CELLS]
program quake
  implicit none
  integer, parameter :: columns = 96, rows = 24
  character(*), parameter :: shades = ' .:-=+*#%@'
  real, allocatable :: p(:, :, :), speed(:, :)
  character(columns) :: line
  integer :: width = 768, depth, step, x, z, now, next, shade
  real :: age, loudest

  if (command_argument_count() > 0) then
    call get_command_argument(1, line)
    read (line, *) width
  end if
  depth = width/2
  allocate (p(width, depth, 0:1), speed(width, depth))

  ! Each thread fills the rows that it will step, so they are on its machine from the start.
  !$omp parallel do
  do z = 1, depth
    p(:, z, :) = 0
    speed(:, z) = merge(0.6, 0.35, z > depth/2)
  end do

  !$omp parallel private(step, now, next, age)
  do step = 1, 5*width/6
    now = mod(step, 2)
    next = 1 - now
    age = (step*24.0/width - 2.5)**2
    !$omp do
    do z = 2, depth - 1
      do x = 2, width - 1
        p(x, z, next) = 2*p(x, z, now) - p(x, z, next) + speed(x, z)**2 &
                        *(p(x - 1, z, now) + p(x + 1, z, now) + p(x, z - 1, now) + p(x, z + 1, now) - 4*p(x, z, now))
      end do
      if (z == 3*depth/8) p(width/2, z, next) = p(width/2, z, next) + (1 - 2*age)*exp(-min(age, 50.0))
    end do
  end do
  !$omp end parallel

  loudest = maxval(abs(p(:, :, 0)))
  do z = 1, rows
    do x = 1, columns
      shade = 1 + int(9.9*abs(p(x*width/columns, z*depth/rows, 0))/loudest)
      line(x:x) = shades(shade:shade)
    end do
    print '(a)', trim(line)
  end do
end program
