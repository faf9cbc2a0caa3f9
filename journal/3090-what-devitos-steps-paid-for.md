# What Devito's steps paid for

## The problem

[The inversion](2982-devito.md) took four times its native time, against an aim of 1.5. **It still misses that by far:** two gradients now take 3.7 times native, where they took 4.8 in the same runs.

512 × 160 × 160 cells, 400 steps, one shot and two gradients, from launch to exit. Six nodes of four with `--link 100us,1200M` under `restart`, on 32 quiet cores, in the quick profile, alternately.
The survey and the kernels were ready, and L-BFGS was replaced by two calls of its function. Every fingerprint was the native one.

| Seconds | Native | `4c648d84` | With all three changes |
|---|---|---|---|
| The whole | 13.6; 14.0; 13.3 | 71.4; 64.2; 64.7 | 50.7; 50.6; 50.2 |
| The second forward pass | 1.9; 2.0; 1.9 | 11.4; 10.7; 11.3 | 7.5; 8.0; 7.9 |
| The second adjoint | 2.1; 2.1; 2.1 | 17.2; 18.1; 14.4 | 9.2; 9.5; 9.1 |

The changes were not timed one by one. With only the first two, on other and noisier cores, the whole took 68.8, 58.1 and 49.3 s against 15.5, so the third's gain in time is not shown.

## What was found

Each node logged its events by array, on three nodes and half that grid. Only one of the four earlier suspects was among the causes, and in another way than was thought.

| Cause | Cure | By itself |
|---|---|---|
| tqdm's monitor wakes every 10 s. The next reduction found it unbound, and took the atomics' lock. A page with a saved write is never owned again, so 3,100 pages of the wavefield went to their homes at every later step | That reduction takes a census first, and waits for the thread for a sixteenth of the time since one last did, at most 0.5 s | An adjoint sent 460 MB home, and now none. `receivers.c` publishes 0.4 MB for 10.8 |
| From its second clearing on, `main` subscribed to the whole field. And its loan lasted until the wave changed a page, so the owner compared that at every step, with four times more patience in each shot | A worker that writes over 1,024 borrowed pages between two publications forgets having used them. The owner gives such a writer notice at its next publication | The last node compares 66,000 pages in the second forward pass, for 632,000. `shots.c`: 135,000 for 689,000, and 41,000 if the team clears |
| A library's first page of globals has its table of functions, and so is always a private copy. Those never aged, so `main` compared and refreshed one for each of Python's libraries at every barrier | Beyond 16, one goes after 64 publications without a change | They were about two thirds of `main`'s samples on a thin grid. That was not profiled again |

The second has a price: `main` fetches the field for each clearing, 21,000 pages for 9,000 in `shots.c`.

## Not built

| Idea | Why not |
|---|---|
| Own a page again once its lock's bytes are written back | It would end the first family of faults, and a thread that is often awake still causes that. But a lock that repeats old bytes would bury the plain ones, which have no stamps |
| `DEVITO_FIRST_TOUCH=1` | Not tried |
| Withhold a whole run of blocks with one `mprotect` | By the profile it would spare about 0.4 ms of an adjoint's 23 |
| Have a page's owner apply its updates | The pages with two writers raise an adjoint's bytes to less than twice a forward pass's, which is not where most of its time goes |

## What is left

| ms a step, in the second gradient | Native | Job |
|---|---|---|
| The stencil | 4.4 | 12 to 13 |
| Injecting the source; reading the receivers | 0.03; 0.1 | 2.4; 2.9 |
| Injecting the receivers | 0.25 | 7.7 |

A region that does next to nothing takes over 2 ms, though its hops need a few tenths. That is the next thing to explain, on quiet cores: a loaded machine hides it.
Besides, the first gradient takes 6 s more than the second, where natively that is 1.7, and starting takes 4 s more.
