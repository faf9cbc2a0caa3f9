# OpenMP's regions on one barrier

## The problem

libgomp's threads spin on words in its own memory, so it cannot run across machines. Compiled programs call it by name,
though, and what they ask of it is mostly barriers. The aim was a region that adds nothing to the program's own traffic.

## The decisions

**Every thread of the pool passes the barrier that begins a region, even if the team is smaller.** Then a pool has one
barrier for that, whatever the sizes of its regions, and a barrier that is always the same can be a futex within a node. The
alternative, a condition variable for the idle threads, puts a lock before every region, and a lock makes the next
barrier a round of the whole job. It was not built. The price is that a team of two waits for a pool of 64.

**What a region is to do travels with that barrier,** in one of two mailboxes. One would not do: an idle thread may still
be reading it when the leader begins the next region.

An empty region of 4 threads takes 5.6 µs on one node (libgomp takes 1.2), and sends no message. On 4 nodes of one
machine it takes 100 to 127 µs, which is its two barriers. The machine's load was 36 on 32 cores.

**The leader runs its part a page further down its stack.** Otherwise its frames share a page with the variables that
every thread reads. Without the gap the example `slits.c` sends 66 MB on 4 nodes, and with it 62; `quake.f90` sends 29.7
and 29.2. That is less than was expected. (Two runs each, before nodes had an image.)

**A region's last barrier is not merged with its end.** The runtime could tell that a barrier is the last only if it is
a tail call, and threads that took different paths would not agree. Of 128 calls of a barrier in four NAS benchmarks and
fdelmodc, only one is a tail call. gcc already leaves that barrier out where it can.

**`copyin` is served by a fault.** It has every thread read the leader's thread-local data, and the compiler does not tell
the runtime so. That data cannot be shared, since its pages also hold `errno` and the runtime's own flags. Copying it at
every region would cost its size, which may be megabytes. Searching the region's variables for a
pointer into it would guess, since their size is unknown. But a barrier always follows the copying, so a thread that
faults goes to that barrier early and asks. Regions without `copyin` pay one load.

## What other people's programs found

GCC's own tests of libgomp were run on it: the 839 of GCC 12 that need no device and pass natively. They found three mistakes that our
tests had not. A nestable lock belongs to a task, not to a thread. A region inherits the default allocator. And a Fortran
internal procedure that is passed as an argument is called through code on the stack, which crashed in any threads
program. A call of such a trampoline is now decoded in the fault handler, so no shared page has to be executable.

fdelmodc first took 12 to 18 s on one node, against 3.3 natively. The first guess was that workers shared a core, and the
second that a futex lost its wake-ups. Both were wrong. One wavefield lay in memory that had been freed and reused, and so had been
published. A node could own such a page only after it had changed three times, and a wavefield is zero until the wave
comes. So its 11 MB were compared at each `critical`. A page that is published whole can now be owned at once, and the run
takes 3.8 s.

On 4 nodes, zeroes cost in two more ways. Pages that a neighbour had only read ahead stayed lent, since they never changed.
Such a loan now ends when its page is opened for writing again after being idle: 17 s for 300 steps, from 41. And about 1,000 pages of
each slab have gone back to their home, where they stay, and are compared at every barrier, until the wave reaches them.
That is not mended. These are single runs at a load of 44 to 53.
