# What else runs during a load

**Problem.** With regions [closed during `dlopen`](3070-code-that-a-rank-gets-unseen.md), right ranks crashed or hung if a handler or another thread used one meanwhile. Cores and stacks showed four causes.

| Cause | Change |
|---|---|
| A handler's fault was taken for a constructor's, and files were rebound while the loader was relocating them | Handlers are put off during the load |
| Another thread's fault read the headers of a file that had just been closed | It is judged within `dl_iterate_phdr`, whose lock `dlclose` needs |
| The loading thread served an interrupt with the regions closed, and its call waited for a thread that the closing held up | That service counts as one stay in the runtime, so others go on |
| A thread that held the driver first read the clock, and its `dlsym` waited for the loader's lock | The clock is read once before the load |

The last was older than the closing, and showed only when the others were mended: with the first three changes 4 of 4 jobs of atomics still hung, and with all four none of 8.
Any other function that is first looked up under the driver's lock would hang in the same way. None was seen, and nothing rules one out.

**Handlers.** To open the regions for a handler would let it run a constructor's unknown code unseen. To block all signals would pass that mask to every thread that a constructor starts.
Putting off blocks only a signal that has come, though such a thread then inherits that one. The loader gives no sign when constructors begin, so the wait lasts to the end of the load.
A call of `sigaction` ends it sooner, since only a constructor can have made that, and it may go on to wait for its handler.

That was not enough: a constructor's `raise` returned before an older handler had run, without a word. The loader neither sends signals nor sleeps.
So the wait also ends at a signal that the process has sent in the call just ended, or that interrupts a sleep. The registers show both.

**What remains.** A constructor that spins until such a handler has run waits for ever, and so does one whose signal comes just before it sleeps.
One whose signal goes to another thread that is waiting for a region waits out the 10 s. Another thread's `pthread_kill` that meets the end of one of the loader's calls is taken for a constructor's, so its handler may still crash if it uses a region.
