# Keeping neighbours together, and forming a job sooner

## The problem

Workers were dealt round the nodes one at a time. A solver's neighbouring threads share a surface, so every surface crossed
the network, and a node's shared image had nothing to share. `--workers-per-node K` deals K at a time.

## Who knows K

By default K is a node's cores, and machines differ. With `--host-index` no process sees them all, yet every node computes
where each rank runs without asking. Three ways were weighed, and only the last was built.

- **Refuse machines that differ.** The default would fail on the very clusters that it is for.
- **Give each node its own share.** Every node would keep a table of all, and a place's node would no longer be a division.
  A solver with equal slabs waits for its slowest thread either way.
- **Slot 0 decides.** The formation, which every member hears before it starts anything and which a rejoining node hears
  again, carries the number. It costs no message. In the simulator each node starts with another number, so every seed tests it.

The price is that a first machine with few cores leaves the others' idle, and one with many crowds them. Give K then.
Two launchers that are *given* different numbers still refuse each other.

A machine counts as posed, and K is 1, under `--nodes` or when all of several hosts are loopback addresses. A network namespace
cannot be told from a machine: the kernel's boot id would tell, but virtual machines that are restored from one image can share it too.

## After a change of view

Threads were dealt to `members[n % members.len()]`, so one death moved all later threads. Now a place belongs to a slot, and
only a vacant slot's places move, K at a time. The count also began again with each new coordinator. It now comes from the registry.

## What we got wrong

`main` is not counted, so the first thread runs beside it. Most tests of threads have `main` and one thread, and would have
gone on passing while they tested only one node's hardware. `--count-main` restores the old placement for them. It also suits the many
programs whose `main` does a thread's share. Three fault tests failed at once for the like reason: their namespaces had 32 cores, so
all ranks sat on the machine that was cut off. Those harnesses now give K.

## Launch and exit

An empty threads program on 16 posed nodes took 72 to 103 ms from launch to exit, on a machine with a load of 30 on 32 cores. In one
logged run of 81 ms, 45 went on starting the nodes' processes one after another and binding their ports, 7 on handshakes and formation, 16 on
the program's own process, and 14 on the end. No timer was among them. Real machines start their nodes side by side, so this was left.

With a launcher for each of 16 machines, two timers showed.

- A node that starts before machine 0 repeats its join request every 100 ms, and the job waited for the last repeat. Slot 0 now
  greets every slot as it starts, which releases the requests that they hold. From machine 0's launch to its exit, five runs in turn:
  137, 126, 141, 105 and 92 ms before, and 47, 88, 62, 60 and 37 ms after.
- A launcher that heard of the job's end and of its node's exit together slept for 50 ms, in case Ctrl-C was the cause. Two of those five
  runs showed it. It now sleeps only if the exit came first.
