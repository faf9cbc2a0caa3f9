# Sampling a seated team's pages

## The problem

Under `--on-failure continue`, one node of `survey` on 16 machines sent 905 MB, of which 305 were publications and 353 replication. Its sections had changed 26 MB.
The rest was wavefields. The memory model lets a page stay with its node if it is rewritten barrier after barrier, but the node learned that from
publications, and barriers on a seat publish nothing. So the first lock after each shot sent all four fields to two machines.

## Options

- **Publish at a few barriers in a row now and then.** It needs nothing new, but three publications of the fields cost nearly as much as the four that a team made in all.
- **Trust a page that is open for many barriers.** A checkpoint that is written at every hundredth step is open too, and must outlive its node.
- **Take checksums** (kept). After its 32nd barrier on a seat, and every 256th from then on, a worker has its node sum the homed pages that it can write.
  That goes on at each barrier for as long as some page is changing, and stops after five if none is.

A page that changes is first *watched* by its home, which then refuses the claim if another node uses it. Three rewrites after that, the node claims it, and none of its
bytes has been sent.

## What was measured

One node's publications fell from 328 and 274 MB to 31 and 30, and its replication from 335 to 121. The time fell far less ([entry 92](92-deferring-a-round.md#what-was-measured)).
We had guessed that the machines were short of processor. A profile showed a third of it idle: with four threads to a core, the job is held by the 2.4 to 3.8 ms that an
unlock waits for its three hops, 2,048 times for each thread and shot.

A thread's owned pages still go home when it ends, so each field is sent once in all.
