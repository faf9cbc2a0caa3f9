# Two more ways to move a job's layout

[854](854-no-random-layout.md) tried the stack limit, to give each job a random layout that all its workers share. Two other ways need no limit, and were tried by hand.

**A library that only takes up room.** It has one empty section, of a size that the job would draw, and is preloaded. A job with a thread ran as usual.

| Room | libc | Program | Loader | vDSO | `main`'s stack | Heap |
|---|---|---|---|---|---|---|
| none | `0x7ffff76…` | `0x555555…` | `0x7ffff7fca000` | `0x7ffff7fc8000` | `0x53ffefff…` | `0x580000…` |
| 1 GB | `0x7fffbbc…` | same | same | same | same | same |
| 77 GB | `0x7fee09c…` | same | same | same | same | same |

The kernel maps the program and the loader before any library. The program's table of imports then gives libc's address away, and the loader alone has enough code to make any system call.
So this would satisfy the case's script, which compares one line of addresses, and would not give the defence back. It was not kept.

**Starting the loader as the program.** Without lockclock, the program then lies among the libraries, so the stack limit would move it. But `/proc/self/exe` names the loader, which breaks every program that finds its files by that, and `AT_BASE` is 0.

**What it would take.** The kernel takes no seed, and places the program and the loader by itself. So each worker would have to be stopped by `ptrace` at its `exec` and have both moved, or be started by a loader of our own.
The heap and the stacks, whose places are constants in the protocol, would have to move too. Neither was built, and the case stays.
