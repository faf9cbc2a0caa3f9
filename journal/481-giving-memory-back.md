# What a `free` waits for

[A discard](305-dead-memory.md) sends no bytes, and yet Deepwave's took 0.25 to 0.3 s in each batch on 16 machines. Three things were behind that, and a fourth made a small program slow.

| Cause | Now |
|---|---|
| Punching a hole in a memory file costs 1.3 µs a page, against 0.5 for anonymous memory, and the node stood still for it | A thread punches 2 MB at a time. Whoever wants a page sooner punches that page itself (`sys/src/image/holes.rs`) |
| `main`'s node first cleared its own rows one by one, and only then told the others, of a thousand ranges | A range is cleared on the spot only if all of it is private |
| The heap gave discarded blocks back to the depot and took them again. Each visit publishes `main`'s stack, a round trip. Blocks of 200 KB were not discarded, but recalled from 16 writers | A worker keeps up to 256 MB of discarded blocks in a class that it has asked for, since they take no memory. Discards begin at 64 KB |
| Every block of over 256 MB was discarded by all nodes, touched or not | If nobody else can know of it, only the pages that its worker was granted are discarded |

That discard now takes 0.07 to 0.09 s. A program that allocates and frees 300 MB 300,000 times took 11 to 40 s, and takes 0.45.

Keeping the memory, and zeroing it at its next use, would also save its next first touch. It was not built: the node would need a rule for when to give up and free it, and could hold twice the program's memory meanwhile.

At the thaw each node now fetches again the pages that its workers had written. They cost no bytes, and one packet for each home. Without that Deepwave takes [a fifth longer](483-shots-on-real-machines.md#what-went-again).
Letting the owners keep their pages would save the claims as well. On paper it left a disclaimed page with its old bytes at the home.

**The punching thread gave a wrong answer at first.** A page that was granted as blank was not punched beforehand, since a worker maps zeroes there. But a section makes its copy from the image, and found
the last life's bytes in it. The independent check met that. The simulator had missed it because its image freed pages at once. It now keeps their bytes until the node prepares them.
