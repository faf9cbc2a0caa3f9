# Questions about locks for 64 real machines

These were written before the machines were borrowed.

1. **Why did `bench hot` make 361 sections a second under `continue`,** with none in a quarter of its ticks, where 0.2 made 2,700? Emulated machines never stall.
   With 0.3% of datagrams dropped, 32 of them have a tenth of their ticks empty, since a lost token is sent again only after 250 ms. A pause of any one machine would look the same.
   Only the real network can tell the two apart: a bare UDP token goes round the same machines, and counts its losses and their pauses. The token visits every machine, so fewer would understate both.
2. **How near are `habits.c` and `chores.c` to their limits there,** before and after the changes to what a section waits for, and where does their time go? A hop there costs processor time that `--link` does not.
3. **Is the answer right if a machine is lost at their peak?**

The answers raised a fourth, for eight machines. **Why does a turn at a busy lock take 0.35 ms there,** and not 0.1? It depends on halted virtual cores, which a crowded host of our own never has.

The answers are in [3402](3402-waking-halted-cores.md) and [3403](3403-where-a-busy-locks-time-goes.md).
