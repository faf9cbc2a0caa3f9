# The imaging job, and how it outlives a machine

The job has to be ordinary code, give one image to the last bit however it is spread, and finish when any
machine dies. The last is harder than it looks, because a plain threads program learns of a death in only
two ways: from a barrier and from a join.

## Recovery by rounds

A team that loses a member gets `EOWNERDEAD` from its barrier, puts its shot back, and stops. When all
teams have stopped, the survivors (or new threads) form new teams for the shots that are left.

Mending a team in place was rejected on paper. The inside of a slab is used by one worker alone, so it is
not replicated and dies with that worker. Old wavefields can never be touched again, and once the memory is
new, a new round is the simplest way to a new team. The price: the survivors of a broken team stand idle
until the round ends. A survey of days would want to re-form sooner.

Each tile of the image notes which shots it has, in the same critical section as the sums. A shot that was
half stacked is simply done again in full. Tiles are 16 columns whatever the teams are, and slabs are whole
tiles, so the second team may be of another size.

## Three holes that the first sketch had

1. **A team can die whole**, and then nobody gives its shot back. A team that waits on the queue's condition
   variable for that would wait for ever, and a threads program cannot ask who is alive. So the wait has a
   deadline, after which the team ends its round, and the next round finds what is missing.
2. **Ranks hear of a death at different moments.** Each computing the teams from `lockclock_alive` would give
   two answers. The first rank to begin a round writes the roster down, under the queue's lock.
3. **A member can die before it first reaches its team's barrier.** It had not used the barrier, and enough
   other workers were left to fill it, so the team would hang. Checking in beforehand only narrows the gap: no
   program can close it. This one was mended in the system: after a death, barriers are broken once every
   living worker is waiting at a barrier or a join.

## The same bits

Floating-point sums depend on their order, so shots are stacked as integers with 36 fractional bits. Within a
shot, every cell is computed by the same instructions whoever owns it: slabs cut across columns, and the
compiler vectorises along them. Teams of 1 to 12 give the same digest.

## Private memory in a threads program

Each member keeps snapshots of the source's wave, about 200 MB a team at the default size. A rank's `malloc`
is private. A thread's is not: snapshots on the heap would be diffed and sent to two machines, for nobody to
read. So the threads program keeps them on the thread's stack. That is its one concession to running on a
cluster, and it is still plain POSIX.

## The picture

The direct wave is removed by firing each shot into the smooth model too, and subtracting. The migration needs
that wave anyway, and both are stepped between the same barriers, so a shot takes two passes and not three. A
Laplacian removes the haze that cross-correlation leaves, and a gain evens out the depth.
