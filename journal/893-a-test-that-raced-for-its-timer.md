# A test that raced for its timer

`tests/privileged/restart/3_clock_reads_wrong_under_other_kernel` never ended in 10 of 270 runs on a loaded machine. Each of its threads sets the program's one timer, and stops it once a signal has
found the thread inside the vDSO. They began 100 ms apart, so one that was late stopped the next one's timer, and that one then looped for ever. In each of the 7 hangs that were looked at, and in none of the other 143 runs
of that series, a thread had not reached its place when the machine was killed.

Now each thread begins when the last is in its place. So all twelve stand in their handlers at the checkpoint, which the test had only hoped. It passed 150 times of 150 under the same load. Nothing else in it has changed.
