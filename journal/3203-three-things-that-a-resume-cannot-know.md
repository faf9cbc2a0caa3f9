# 3203. Three things that a resume cannot know

Each was looked at again, by reasoning only, and stays as it is.

| Case | Why |
|---|---|
| A disk is rolled back to just before a kill, and the other copy is lost | The third disk has heard nothing of the last write, and the snapshot has the old disk's very inodes and times. So the disks are byte for byte those of a job that was killed before that write, which must resume. Only a third sync before each confirmation tells them apart, and that is `--copies 3` |
| `srun > FILE` on a login node empties a file that no machine sees | The shell has erased it before any process of lockclock's starts, and the tasks see the same pipe after `>` as after `>>`. To refuse would strike every job that appends. The job names the byte from which it goes on |
| Every machine is lost within 40 ms of an input's first reading, and that is then edited | The checkpoint is from before the reading. Output is held until the next, and a reading is logged before any later change to a file. So nothing but standard error has a trace of the old bytes, and the result is that of a native run which was paused before its `open`. Had the file been read before the checkpoint, it would be a [premise](3201-whatever-was-read.md) |
