# Each machine's own cores

Every node took slot 0's number of cores for `--workers-per-node`, and a default team was `main`'s cores times the machines. Machines of 4, 2, 1 and 1 cores so got 16 threads, four on each; in the other order they got 4, and half their cores stood idle.

| Question | Options | Chosen |
|---|---|---|
| Who learns the cores | The launcher, which over ssh could ask; or the formation | The formation. With `--host-index` and Slurm no launcher hears from every machine. Slot 0 settles the list once, and sends it with `Running` |
| How the list fits a datagram | One number for each of up to 1,000 nodes; or runs of like machines | Up to 64 runs. Beyond that all count as the smallest |
| Where it is kept | A new field of `Job`, which changes the labels of `--data`; or in place of the old number | In its place. A plain number is encoded as before, so old folders are read as they are |
| What a program counts after a checkpoint | The machines that are left; or what it counted before | The same as before, in new threads too. A program may cut its work by that number in one thread and find its part by it in another |
| And after going back to the start | The same two | The machines that are left, so that none is crowded. A program that prints its number of threads, or rounds by it, then shows that |
| Where a lost machine's threads go | To the machine with fewest threads; or with fewest for each core | For each core, the largest share first. Wardens say their cores when they vote |

The first attempt counted no cores for loopback addresses, which are posed machines, and so could not be tried under `taskset`. Those now have one worker each only if all have the same cores.

`tests/tests/command/unequal.rs` has both orders, and both ways of going back.
