# No random layout for each job

Workers of a threads program need one layout, and get it by turning randomisation off. One random layout for each job would give back most of the defence. The kernel takes no seed, so the layout would have to be moved by other means.

**Tried: the stack limit.** Without randomisation the kernel puts libraries below the room for the stack, so a random limit at `exec` moves them. With `setarch -R` and limits of 8 MB, 300 GB and 700 GB,
libc lay at `0x7ffff7…`, `0x7fb879…` and `0x7f591b…`. But:

- the program's own code stayed at `0x555555…`, and the shared heap and the arenas have fixed places of ours. An attacker needs only one of those;
- libc reads that limit before any code of ours runs, as the size of new threads' stacks, and `pthread_create` then failed with `EAGAIN`;
- a machine with a lower hard limit could not take part in a job that works today.

**Not tried.** Moving the program too needs a loader of our own, in place of the kernel's, in the path of every job and every restart. That is too much risk for a release that only mends bugs, so the case stays in `tests/known_bugs`.
