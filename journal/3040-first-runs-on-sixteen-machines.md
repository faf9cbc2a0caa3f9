# First runs on sixteen machines

## The question

Emulated machines share cores, caches and a clock, and all run at one speed. What do our yardsticks, and four programs that nobody has tuned for, gain on 16 real machines?
