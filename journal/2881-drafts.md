# Drafts: a checkpoint reads still pages while the workers run

## The problem

The full-size job stood still for 32 s at its first checkpoint. Nearly all of that was the 11 GB that `main`'s machine had no room to copy, going to other machines at 400 MB/s. No worker could have written those pages.

## The options

| | |
|---|---|
| Spread the model first, so that each home copies its own part | It is done where `main` has overfilled its machine ([2882](2882-what-holds-mains-phases.md)). Where the model fits, it would make a `main` that reads its data again fetch all of it, and keep it twice |
| Let the workers run at once, and copy a page when it is first written | Every grant of the node's and every reopening by a worker would have to wait for the warden |
| **Copy first, and cut afterwards** | Built. It is how a virtual machine is moved, and needs nothing new of the workers |

After the first cut, the nodes say which pages their workers can write. If some member has 64 MB of others to read, the workers run on while all members read those, and send their overflow. A second cut then gives what has been written since, exactly as between two checkpoints.
Those pages are dropped from the draft and read again. So a wrong guess costs one more copy, and the pause has only the pages that are being written, and the workers' own memory.

A page crosses the network once for each copy that is not where its master is, as before. A job's last checkpoint, a drain's, and an early one after a change that cannot be undone have no draft, since they should be whole as soon as can be.

## Testing

With shrunk limits a draft needs three pages, so most simulated checkpoints have one. 1,500 such seeds passed with their faults. Two bugs are planted, and the first seed catches each: a drafted page is kept though it has changed, and an abandoned draft forgets what it had taken over.
`drafted.c` does the same with real processes, marked and strict, and loses `main`'s machine.
