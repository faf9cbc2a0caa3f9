# 1620. A child that polls a mapped file

A program stored to a mapped file and then computed. A child that polled those bytes never saw the store, and gave up. [Entry 1440](1440-any-call-may-tell-a-child.md) had left that, since a write-back goes by address and could show a flag before its data.

| Option | Why not |
|---|---|
| A stop if a child reads the file while it lacks stores | It strikes a program that fills one slab while a child compresses the last. And it cannot see a child that has the file mapped |
| A stop if a child reads the same file again and again | A loop of `dd` over slabs does that too |
| The kernel's own mapping while there is one thread | It mends nothing for a second thread, and its stores would bypass the record by which `restart` puts files back |
| `ptrace` to hold the children | The program's own `waitpid` would report those stops, even without `WUNTRACED` |
| **Write back by the timer and before waits, with the children suspended** | Chosen |

All but the last were weighed on paper. A child must already put up with Ctrl-Z and a scheduler's suspension. Two things would still show, and are avoided: the parent's handler of `SIGCHLD`, and the waits that fail with `EINTR` after `SIGCONT`.

**Each half is needed.** Without the timer the child in `mapped_pollers.c` waits for ever. With the timer and no suspension, it found the flag before its data in two rounds of three.

**What went wrong.** The write-back before a wait at first made up for one that had been left out just before. The child then opened the file between the look at the watch and the stores, and `late-turns` printed 23 for 24.
Now such an omission stands until the child has answered, as it did.

**What is left** needs several threads, and is in LIMITS.md. A thread that waits for another has no timer. Only a child's parent passes over a large mapping, since every node that did would fetch all of it.
A pass does not make the other threads stand still. One for pollers looks twice instead, and writes nothing if the looks differ. One that a call has asked for cannot be left out so.
