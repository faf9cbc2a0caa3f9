# A launcher that is on no path, and never has the last word on safety

**Problem.** Something must start nodes, gather output and answer `status`, on one machine, over ssh, under Slurm, or
once for each machine. Killing any node, the first included, must be only that machine's failure. Killing the launcher,
even with `SIGKILL`, must leave no process and no file.

**Decisions.**

- The launcher is never a node. Nodes are its children, or a relay's at the far end of ssh, and speak one control
  protocol either way. A node kills its descendants when that connection closes. Its parent-death signal is `SIGCONT`
  and not `SIGKILL`: a killed node could not clean up after its workers' children, and a stopped one must wake to do it.
- Ports are found by trying. Every node binds before any is told to go, and a taken port starts the round again.
- `status` uses an abstract socket, which leaves no file. So it must be run in the job's network namespace.
- Other machines' figures come over the job's own sealed transport, in a lane beside the protocol. Answering costs a
  node 0.17 ms of processor time (measured over 534 and 444 queries, with 8 and with 64 nodes), and the launcher 0.8 and
  5.3 ms. `top` asks once a second, so it takes about 0.02% of each node's core. Comparing rates showed nothing on a
  machine at a load average near 100: 18,000 to 56,000 sections/s without `top`, 14,000 to 49,000 with it, in 5 runs each.

**Wrong guesses.**

- The view's count of missing copies stays 0 between a kill and the failure timeout. A script that kills, waits for 0
  and kills again would lose data. `status` now counts the copies on any node that does not answer.
- "Its TCP port listens and no UDP has come" was taken for a firewall at first sight. It is also how a machine looks
  for a moment after it starts, and how a paused one looks to a machine that is rejoining, which would then have stopped
  a healthy job. Both were found by reading. A reason must now hold for five seconds, and only a member can stop a job
  that has formed.
- The machine behind the firewall then waited a full minute: the others were sure a moment sooner, and left.
- A worker was shown as holding a lock until its unlock returned. A busy job's `status` then showed two holders, since
  the next one starts while the last section is still being saved.

**Times to the message**, as a user who is not root, at a load average near 190: ssh refused 0.2 s; ssh silent 10.0 s;
command missing on one host 0.2 s; wrong key 9.2 s; address space full 0.04 s; UDP blocked 9.3 s. A job over 256 ssh
connections, on loopback, starts and ends in 4.0 s.

Slurm exports nothing that says whether `--no-kill` was given: in 22.05 the environment, `scontrol show job` and
`scontrol show step` are the same with and without it. So the warning reads `srun`'s command line.
