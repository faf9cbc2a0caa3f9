# Write-backs without a sign

**The problem.** A file that is mapped for writing is a copy, and a thread wrote it back only at a call. Threads that stored 24 shots and then computed left none in the file when the job was killed, 25 s or 130 s later.

| Option | Verdict |
|---|---|
| Write back at each checkpoint | Jobs under `stop` and `continue` have none, and much puts them off |
| One thread writes back all that it has been shown | Its machine fetches the whole image, again and again |
| A timer of the wall clock, which also wakes threads that wait | It must pass for one of the program's handlers, and would end sleeps |
| **Each thread writes its own at a tick of its processor's timer** | Built. The others were only reasoned through |

That timer ticks only while a thread computes. So a thread that computes, synchronises or wakes also asks the next in a ring for the blocks that it has not written back, and goes on asking for as long as they have been still for a second.
The answer moves no mark of the thread that waits, since the asker may not have been shown those stores yet. The tripwires keep it from looking at a block twice.
A thread that has joined another takes in all that it has been shown, at its next write-back. A program that has no second thread had no timer, and gets one with its first copy.

Ticks and barriers have separate times at which they are due. With one, a tick in the middle of a shot would put off the write-back of the finished shot.

**What is left.** Nothing is written back within a critical section, nor for threads that wait while no other runs.
