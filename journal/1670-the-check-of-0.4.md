# The check of 0.4

A model that wrote none of the product tried what no check had: lost racks, outages, `drain`, `add`, `attach`, suspension, lock homes that move, lazy sections, posted updates and deferred records of files.
It then attacked this release's own changes. All builds were `quick` ones. Unless it says otherwise, machines were emulated on 32 cores at a load of 30 to 320.

## The release's commit, 6645e57a

No record broke a promise. But four of 520 local checks failed for want of progress. They ran on five cores that the CI was using too.

```sh
TESTED_PROFILE=quick tests/independent/run.py --full --at-once 5 ranks-0 threads-1 release disks-killed reboot-ledger \
    {together,stop,ahead}-ledger default-m patches tallies errands strict restart-{patches,tallies,errands,litter,strict,disks-old} \
    witnesses-own-h racks reorders-{peak,own,ledger} drains scene-dies stacks-{spilled,cache-continue,annexed-continue} \
    chains-handed rumours-release parcels-0 atlas-many folios-every-way onset
```

That was run in two parts, and 278 of its 282 checks passed. So did all 238 of the short round. The whole of `--full` takes hours, and was not run.

| Failed | Why |
|---|---|
| `restart-strict-errands` | **Unexplained.** After its second restart, a strict job of tasks made no step for 120 s, and thread 1 did not stand still for a checkpoint. It may be a rare hang. 25 more runs of that check did not show it, nor did 389 kills of like jobs, so it has no case |
| `drains-strict-crew-planned` | `drain` was refused, since `main` did not stand still in time. RESTART.md allows that, and the check does not. Why `main` was late is not known |
| `stacks-cache-continue-storm`, `stacks-annexed-continue-storm` | Under `continue`, a megabyte of nested stores is watched one at a time, as LIMITS.md says. One section took over 50 s with no fault. They failed at 671acc47 too |

### On real machines

The question was whether the promises hold on 256 nodes with 20,000 locks, when machines are killed, paused, cut off or lose power, and when a rack is lost. One computer cannot form such a job.

`series.py --only peak,wide,posted,lazy,strict` ran once on 64 virtual machines of four cores, and all ten jobs passed. Of each job's two brief cuts, only the first was made.

| Job | Nodes | Mode | Faults | Checked |
|---|---|---|---|---|
| `peak` | 256 | `continue`, 8,192 ranks | a kill, a cut, a pause, a loss of power, a worker's kill | 14.6 million sections on 20,000 locks; 322,000 in its best second |
| `wide-racks` | 256 | `continue` | a rack of 16 killed | 2.9 million on 20,000 locks |
| `wide-stop`, `wide-threads` | 256 | `stop`, ranks and threads | brief pauses and a cut | 1.7 and 0.3 million on 20,000 locks |
| `wide-restart` | 256 | `restart`, OpenMP | `main`'s rack killed | 11 steps |
| `peak-own`, `peak-ahead` | 64 | `continue`; `--run-ahead` | a kill and a cut; brief ones | 6.6 and 2.7 million sections |
| `posted`, `lazy`, `strict` | 64 | `restart` | kills, a cut and a pause | five restarts, but only six steps, one round and four steps |

## What was wrong before that

| Finding | How it was found | State |
|---|---|---|
| Under `auto` and `entry`, a section's bytes on a shared stack could be rolled back | See below | Mended in c407c051 |
| With `continue` and evictions, a thread could load the old value of its own such write | The same seeds, after the first mend | Mended in 6afa1704 |
| `omp atomic x *= 2` was lost without a word, if its function also had an atomic addition | Reading: the operator was told by its mnemonic, and GCC doubles by adding | Mended in eafa4423 |
| `--profile` and `--check` aborted any program that used another thread's stack | `errands.c` | Mended in d5ac50b6 |
| A machine's loss ended a job that was removing its own older folder | `litter.c` | Mended in 5624629a |
| After `attach`, a `splice` kept its pipe locked, so `sshd` stood still between beats | A stand-in for ssh hung | Mended in a84a9124 |
| A job ends once all its machines have come back without `--rejoin`. Before guests, it went on | That change had added `--rejoin` to this check | A known bug |
| Without privilege, a process id that a restart has lost still reaches a child through a pipe | Its mend had left that to LIMITS.md | A known bug, and a wrong answer |

The first showed once in 183 jobs, as `main` returning to an address within its stack. Over 25 real jobs with canaries on their stacks did not show it again. But the simulator's workers had no stacks.
With all pages called stack, seed 55 failed within two seconds. That this was the crash's cause is likely, and not proved. The simulator is still blind to strict jobs in the same way.

## What held

| Attack | Result |
|---|---|
| Posted updates, handed over in 17 ways, and beside `mremap`, `realloc`, mapped files and reads into their words | Right, with GCC and two clangs. A sum of denormals is flushed to zero if the merging thread has set that mode |
| 19 uses of the globals of libstdc++, libm and libc | Right but for `signgam`, which is each thread's own, as the documents say |
| The gate and witnesses | Read, and driven by `patches.c` and `witnesses.py`. Nothing was found |
| Tasks in 11 mixtures with other constructs; 66 loops of clang's | Right, but for clang 14's conditional `lastprivate`, which is wrong natively too |
| `--check` on 18 race-free clients in two modes | No report |
| `ledger.c` killed under 0.3.0 and 0.3.1, and resumed by this release, with kills and a lost folder | 10 of 10 |
| The simulator with stacks and shrunk limits, in seven modes | 17,500 seeds |

`gathers-spilled-stop-storm` once ran out of its 120 s at a load of over 200, and passed later.

**Wrong guesses.** The first two stand-ins for ssh were wrong: the command kills its descendants, and those included the far ends. A run from a folder that others wrote to kept killed machines from rejoining.

## The changed tests

| Test | Verdict |
|---|---|
| The short outage, aimed at other machines | As strict. It cannot pass unless the job has said that it lacks them |
| The judge's allowances for a return to the start | **Weaker:** a shortage of memory excused any such return. Mended, and 3,000 seeds pass. It still takes the product's word that output has diverged, but only where a stop was allowed before |
| `--racks`, about one seed in 700 | No failure of safety. After an even split that works one way, sound machines are dropped, which costs a restart. Seed 787 showed it at 671acc47 |
| The oracle, for batches of updates | Stricter |
| The judge, for a program that looks at its output | It follows the new rule, and excuses only that stop |
| `mapped_windows.c`, and OpenMP's programs for clang | As strict |
| `loops.rs` | As strict about mixed jobs. It no longer asks that a loop goes on after a failure |
| `--rejoin` in this check | **Weaker.** One machine now comes back without it |
| `loops.rs`, without checkpoints | Narrower: its job now goes back only to its start |
| The dialogue in `own_output.rs` | Weaker: it takes the product's log as proof of an early checkpoint, and no longer shows that answers come sooner |
| `threadprivate.c`, for clang without thread-local data | Narrower: it drops the inner region. The other builds keep that |
| Generated code, and a named semaphore | Each stop became a test that the program runs. The stop for a semaphore that keeps its name has lost its test there |

The mend for held output leaves a running child that follows the output's file, which only LIMITS.md lists. That was not tried.
