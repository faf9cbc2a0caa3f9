# The third independent check

Pages, the heap and the failure modes were rewritten after version 0.2. So the promises were checked again from outside, from the
documents alone, and every change to a fault test or to the oracle since `b93ffda` was reviewed.

**No promise was found broken.** Three tests had become weaker than their promise, one had never done its job, and one was out of date.

## What was run

All runs used the `quick` profile, on one machine of 32 cores whose load from other work was between 70 and 160. The system's code is
the same in all of them: that of `1b4c550`. The last run checked **`6af9972`**.

| Run | Checks | Failed |
|---|---|---|
| The short round | 223 | 2: one scene that was out of date (below), as ranks and as threads |
| Restarts, disks, spills and jobs that stop, with `--explore 5000` | 161 | 0 |
| Jobs that go on after deaths, witnesses, and the new clients, with `--explore 9000` | 203 | 0 |
| `scribes`, with its self-test | 5 | 0 |
| Every scene, self-test and check of the command and the wire | 1,536 | 0 |
| The short round again | 225 | 0 |

The two series with fresh seeds had about a million sections, 230,000 barriers, 426 restarts and 562 machines that rejoined.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| 1. A saved write outlives any one machine | `ledger`, `peak`, `atlas`; kills, cuts, pauses; old, empty and damaged disks | held |
| 2. An acquirer sees every saved write, in order and whole | the same | held |
| 3. A dead holder's section is discarded | the same, with faults aimed at holders; scenes | held |
| 4. A barrier shows what was saved before it | `ledger`, `halos`, `relay`, `rumours`, `chains` | held |
| 5. An acquire never serves stale data | splits and one-way cuts; more failures than copies | held |
| Pages that several machines write outside locks | **`quilts`**: edges, single bytes, moving slabs, overwrites that nobody reads; in every mode | held |
| Freed blocks come back as zeroes, and stay so | **`quilts`** with `free`, `munmap` and `MADV_DONTNEED`; **`parcels`** of megabytes, with deaths | held |
| A plain mutex passes on unlocked writes, by any chain | **`batons`** under `stop`, `--run-ahead` and `restart`; **a scene**, which version 0.2 fails | held |
| Only marked memory may be lost, and never reads as old | `halos`, `rumours`, `flood`, `stills`; **`quilts`**, marked and not | held |
| With `--run-ahead` any machine's death ends the job | fatal faults; **a scene** with a machine that has no worker | held |
| `stop` ends the job when an only copy dies, untouched | **a scene** | held, once the failure timeout has passed |
| Threads go on only after `lockclock_handles_deaths()` | **a scene** | held |
| A load that sees a sequentially consistent store sees what came before | **a scene** | held |
| After a restart, memory, output and files are as from one run | nearly every client; **`scribes`**, with series of up to 4,000 writes to another thread's file | held |

What is in bold is new. Each new client has a self-test that makes it fail. Without faults, `quilts` also took 27,000 steps in six runs, shortly before that commit.

## The changed tests

| Change | Verdict |
|---|---|
| Test programs, `errands.c` among them, call `lockclock_handles_deaths()`; the oracle excuses a stop without it | follows from a new rule |
| The oracle excuses a stop for an only copy, and for one death under `--run-ahead` | follows from a new rule |
| Only marked pages may be lost; stories, `stills`, the chaos plots and the puppet mark theirs | follows from a new rule |
| The oracle's rule for plain mutexes, its discards, `free` in a section, and invariants at each step | stricter |
| Stories of meshes run under `entry`, one of restarts writes under a lock, and two tests of a warning run under `continue` | follows from a new rule |
| A write at the home now waits for a cut link; four stories of condition variables no longer assert who goes first | as strict about answers |
| The victim's process id comes from the system call; standard input is rewound | as strict |
| The wardens' model and the judge of restarts count checkpoints in shares | as strict: no assertion changed |
| Stories and planted bugs of keepers, delegations, ties, yields, prefetching and counted rewrites; the checks of `serial` | went with their mechanisms |
| A threads program with `--data` and no `restart` is refused, where the test expected it to run | went with its mechanism, but **no new rule covers it** |
| `halos` and `rumours` mark nothing, yet still excused a lost page | **loosened**; the excuses are gone |
| The scenes about lost and still pages marked nothing, so no page was owned | **loosened**; they now mark |
| The oracle excused a stop for a lost page that a survivor had *ever* stored to | **loosened**; now only until it has published. 11,000 seeds pass |
| Later, in `c6fd9c3`: a survivor is a node that was in the job when the stop was first asked for, and not when the trial is judged | as strict as the promise: that node did touch a lost page. If its request is lost, its stores could excuse a later, needless stop for the same pages, but never a wrong answer |

Two scenes were replaced. These changes, and the three that mend a loosened test, have had no second reader.

- `early_unlock_is_never_missed` paused two nodes and then had their threads ask for the kill. Threads stall with their nodes, so the job gave up after
  45 s and the scene passed. Raw system calls did not help. Now the driver pauses, kills and wakes, and the scene fails if the kill never came.
- `late_first_wait_warns` expected a warning under `stop`, where the mutex now passes the write on. It expects the warning under `continue`, and a new
  scene expects the write under `stop`.

## Wrong guesses

- `batons` began with buffers of 1,200 bytes, and once passed half a million swaps under `entry`, where it should have failed. Small writes arrive even there.
  With 24 KB it fails in 20 runs of 20. Only its self-test showed that.
- The scene about an only copy first reported a violation. It had taken `down` in `lockclock status` for a drop, but that is shown as soon as the process is gone.
  It now waits for the next epoch.

## Not covered

- Real machines, a release build, and a good part of the full round, such as narrow links and faults while a job forms.
- On so busy a machine a job of `quilts` takes only 20 to 170 steps in all, so rare races are the simulator's to find.
- Discards of marked memory while its machine dies, but for one scene. `--link` and `--profile` together with faults.
- Whether a warning is due when a mutex begins to publish and has left behind writes that were made under *another* lock. One trial gave none, here or in version 0.2.

## One more fix

A later run of the tests hung in `any_signal`. A signal for the whole program was offered to the one thread that takes it while that was in its handler, and so had it blocked.
Nobody offered it again. Since `e59f6b9` a thread is offered what it has unblocked outside handlers, and a new case of that test hangs without the change.
On that commit the short round's 225 checks passed again, and so did all scenes and the `restart` jobs with fresh seeds: 1,541 checks.
