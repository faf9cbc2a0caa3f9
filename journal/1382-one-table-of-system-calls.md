# 1382. One table of system calls

A trapped call was offered to twenty functions in turn, and went to the kernel if none claimed it. A second list said what each call means for `restart`. Nobody could say what was supported.

Now each call has one row: the services that see it, in order, or that it is harmless or refused; and its effect on going back. A test writes the manual's page from the rows. Another checks that each call with a descriptor or a path can reach another thread's.

| A call that has no row | Verdict |
|---|---|
| goes to the kernel, as before | no: `futex_waitv` would wait on one process's copy of a word |
| stops the job | no: libc tries each new call first, as it did `clone3` and `fchmodat2`, so its next release would stop ordinary programs |
| fails with `ENOSYS` | chosen. It never reaches the kernel, and is an answer that the program could get natively |

`io_uring` fails in that way too, since the kernel uses its buffers long after the call. Calls that administer a machine, or reach into a process, stop the job by name.

**Not done.** The shapes of arguments are still a list of their own (`base/signature.rs`), since they depend on the arguments' values. Several services still test the number again. Ranks under `restart` keep their own short chain, and use only the rows' effects.

**Wrong at first.** One service had an arm for every other call, by which paths in `/proc` were translated after going back. The rows missed it, and a test of restarts found that. No service may have such an arm.
