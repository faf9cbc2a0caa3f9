# By default, a node in a long turn was taken for dead

- **Found by** a model that tested limits.
- **Showed as** a job that went back at each unlock of a section of 1.2 GB, with "went silent", and never ended.
- **Cause.** The warden failed its incarnation once its node had missed the launcher's surveys for 5 s. The keepalive thread excused the node only to the voters. The turn was so long because each answer to a claim walked all the section's remaining blocks.
- **Fix.** That thread tells the launcher too. After its first pass, `open_large` stops at the first block that is on its way.
- **Test.** `fleet::by_default::a_node_in_a_long_turn_is_slow_and_not_dead`, which holds the loop's thread with `ptrace`.
- **Cost.** A loop that is stuck in a process that runs is given up after two minutes, as in the other modes, and not after 5 s. A stopped process is missed as soon as before.
