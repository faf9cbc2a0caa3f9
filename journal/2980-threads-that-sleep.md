# Threads that sleep cost `main` nothing

## The problem

`main` elided its locks only until the program's first `pthread_create`. Python gives its interpreter's lock up around every system call, so tqdm's monitor, which wakes once in ten seconds, made each `stat` three sections.
Under `restart` on four nodes of a loaded machine, with locks' gates already built:

| Seconds for 300 | Alone | Beside a sleeper | After its end | Now: beside; after |
|---|---|---|---|---|
| uncontended locks | 0.000 | 0.79 | 0.76 | 0.002; 0.003 |
| `stat`s | 0.035 | 0.90 | 1.43 | 0.009; 0.009 |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Run Python's threads in `main`'s process | The runtime has one thread for each process throughout, and numexpr's pool is not Python's |
| Put them on `main`'s node, with the hardware's locks in the image | A callback from an OpenMP thread takes the same locks from another machine, so they would have to migrate, with waiters in the kernel's queue |
| Bias all locks to `main`, whatever the others are doing | Simple, but atomics, pipes and strict jobs would still pay |
| Have each thread tell `main` before it sleeps | A message for every wait of every program |
| **Have `main` ask, after it has paid for some sections** | Chosen. A thread that is not asked pays two stores for each wait |

## What had to be got right

- A wait ends with its mutex held, which `main` may hold too, elided. So the thread gives it up, waits for `main`, and takes it again.
- A thread that waited for the answer to one RPC would bar every checkpoint for as long as `main` is paused. It polls instead.
- `main` may have to stop relying in the middle of libc, where no service can hand over what it holds back. So an elided call still runs the duties, and the stop only publishes.
  The heap is the exception. Its duty made each of NumPy's temporaries a discard, and it can be done anywhere.
- `main` cannot be interrupted within a system call, so it stops relying before any that could wait for a sleeper. That takes a `stat` before each `open`, for named pipes.
- A reduction's leader applied its team's updates without a lock only if the program had never had a thread. It now needs only that all are bound.
- Atomics had one lock, which posting needs, only if the first thread was a team's. With tqdm it never is.

In the test `main` makes 300,000 sections and atomics, of which the nodes see 32 to 44. The same census serves idle threads of OpenMP that may get a signal, which had ended the elision for good.

## Python's other threads

A pool's thread that works while `main` waits for its result is the same case, so each of Python's threads takes censuses too. 2,000 `stat`s in one take 75 sections. Other programs' threads do not: all would ask all.

It does little for zarr, whose three threads are awake together: 12,700 sections for 13,300. A census after every eight sections left 10,200, and took 750 censuses.
Placing all threads on `main`'s node took that job from 25 s to 19. It was not made the rule, since a pool whose threads run NumPy or C gains from other machines, and the first threads of a real machine are there anyway.

## Python's start and exit

Counted for importing Devito, SciPy, h5py and segyio, and for the exit of the inversion.

| Cause | Before | After |
|---|---|---|
| A reused block was counted as written, by a call of the node's, although no other thread existed | 5,692 calls | none while `main` is single |
| Each of C++'s destructors was taken from its list under a lock | 4,590 sections | two for each library |
| Under `restart` the warden is told of each look for a file | 5,600 messages and 1,200 round trips | unchanged |
| Faults on fresh memory | 3,100 | unchanged |

That is not enough. On 32 quiet cores a job of six nodes that only imports those packages and shows a bar still takes 6.3 s in the quick profile, and 1.6 natively. The imports take 3.9 s, a checkpoint 0.5, and the job's own start and end 0.6.
