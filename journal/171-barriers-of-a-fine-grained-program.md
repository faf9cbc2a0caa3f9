# The barriers of a fine-grained program

## The problem

On 4 nodes of one machine, fdelmodc took 8 to 16 times as long as natively. Its step takes 1.3 ms on 16 threads, and has 19 barriers and a `critical`.
We had blamed the machine's load. But on an idle one of 32 cores, an empty barrier of those 16 threads still took 330 to 440 µs.

## The processes were on each other's cores

With the nodes at a real-time priority, that barrier took 36 µs. `ps` showed the 16 workers on 9 cores, where they stayed, while others idled. We take it that
Linux in a virtual machine counts a halted core as taken. Each worker then spins while the next waits for its core. An 8-core machine did not do this.

Each cell has three runs on the idle machine, with the `quick` build.

| | Empty barrier, µs | Empty region, µs | Devito's last lap, ms |
|---|---|---|---|
| As it was | 340 to 373 | 369 to 436 | 23.7 to 27.4 |
| A spinner that finds its core wanted has the kernel move it (measured apart) | 70, 492, 528 | 89, 517, 546 | 23.6 to 24.9 |
| **It moves to a core chosen by lot** | 64 to 67 | 92 to 105 | 24.1 to 26.1 |
| It also keeps to that core while it sleeps (`0ebf881`) | 51 to 64 | 83 to 96 | 25.7 to 26.7 |

The last did too little for its two system calls in each sleep. Binding each worker for good was not built: two jobs on one machine would choose the same cores,
and a program's children would inherit one.

## Comparing took a third of a node's time

Some 6,600 pages were compared in each step, nearly all in vain: the strips at the model's sides, which all threads write, and the row of receivers.
A node copied each out with `pread`. It now compares them through a mapping, which took 500 steps from 3.1 s to 2.4, with the nodes at a real-time priority and a native 0.73.

A worker closed a block only if one comparison of it was costly. It now does so once the comparisons in vain add up to that, counting those that closing has spared.
Without that last part as many lent pages were compared as before, 1.33 million in 300 steps, and with it 1.04 to 1.10. Either way half as many faults reached the node.
The machine was too busy to time that change alone.

## What stands in the way

The aim of 1.8 times leaves 1.05 ms in a step, and 19 empty barriers take 0.7 to 1.3. The rest is spread thin: the section and its round take 0.7 ms, faults on closed blocks 0.5,
and each barrier at which a page with two writers has changed waits for that page's home.

Between real machines the barriers are all of it. With a round trip of 2 ms, an empty one took 1.7 to 1.8 ms, and most of fdelmodc's 1.5 to 2 on one set of four machines, and 3.8 on another.
So its 1,000 steps cannot take less than 30 s there, against 4 on one machine. They took 120. Fewer hops cannot help, since a barrier has one.
