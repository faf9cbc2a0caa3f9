# What holds `main`'s fill and its sum

## The question

On real machines `main`'s fill sends 210 MB/s and its sum takes three times its limit, with 40% of the machine idle. On one machine a node spills 540 MB/s.
Which thread holds each phase there, where traffic costs the machine's own cores and fresh memory costs a fault in the host? Eight machines and a model of 16 GB are the least that spill.
