! Writes records that are too long for the buffer of its runtime.
real :: a(100000)=1
open(10,file='/dev/stdout',form='unformatted')
do i=1,3; write(10) a; end do
close(10)
end
