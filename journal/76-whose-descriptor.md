# A descriptor's number says whose it is

## The problem

Each thread kept its descriptors apart by occupying all numbers below one of 40 places, 16 apart. Threads 1 and 41 had the
same place, and a thread's 17th file lay in its neighbour's. A write through another's descriptor then went to a file of
the writer's own. The list of calls that were checked also lacked `close`, `select` and dozens more.

## The options

- **The worker's number in the high bits,** translated in the trap. It needs no shared state, but `FD_SET` and any table indexed by
  descriptor would overflow without a sign. Not built.
- **More places.** There are only 1,024 numbers that `select` takes, and no limit on threads. Not built.
- **Leases from a shared record.** Chosen. `main` keeps 3 to 255, so most programs see the numbers that they see natively. Any other
  descriptor is moved, as it is opened, to the lowest number that is free in the whole job. A worker keeps its numbers until it
  ends, so it pays one critical section for each file that it has open at once, and one at its end. A thread that opens nothing
  pays nothing, where it used to make 253 to 877 copies of its standard input.

The number in the program is the number in the kernel, so `/proc/self/fd` and children need no translation, and the record
names the owner of any number.

System V segments, named semaphores and mapped devices had the same fault with addresses: every worker's kernel chose the
same ones. They are now dealt from one range for the whole job, so that another thread's use faults and is explained.

## Why the tests missed it

The test used `main`'s descriptor from one thread, with `write`. No test that opened files had more than six threads, or more
than three files open in one, so nothing wrapped around.
