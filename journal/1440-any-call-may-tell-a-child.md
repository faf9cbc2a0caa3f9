# 1440. Any call may tell a child

A copy of a mapped file was kept in step with a running child at a list of calls: those on pipes, sockets, locks and signals. A child that polled for a folder read stale bytes, and so did a program that polled for a child's file.

**The rule.** The table of system calls lists those that are inward, and those that only look or wait. Every other call is preceded by a write-back, and all but the inward ones are followed by catching up. A call that is left out of the table is thus safe.

Large mappings still need [the watch](1341-watching-a-mapped-file.md), since a program may write a file for each trace.

| Option for calls on files beside a large mapping | Why not |
|---|---|
| A pass for each | The test of streams would make 4,000 passes over 64 MB |
| They share the allowance of pipes | Eight lines of a log would use it up, and the order that then goes down the pipe would end in a stop. That works today |
| An allowance of their own, of 8 in a burst | A child that is started on one slab, while the program logs and fills the next, would stop the job with its first read |

So they have their own allowance, and get passes for 2 s in all besides. By then a child that was started for the file has opened it, and from then on no pass is left out.

Waits do not write back. That would serve a child that polls the mapped bytes while its parent sleeps, but a pass goes by address, so the child could see a flag before its data. It would turn a hang into a wrong answer.

**What is left** is that child, which has a case in `tests/known_bugs`.
