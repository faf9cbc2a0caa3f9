# The second independent check

Nodes now share one image among their workers, unlocks may run ahead, jobs may go back to a checkpoint, and threads have atomics,
OpenMP and shared files. So [tests/independent](../tests/independent) was extended, again from the specification, the documents and `--help`,
by someone who wrote none of that and did not read its source. [Entry 50](50-independent-check.md) describes the older clients.

## The last runs

The whole check, `run.py --full`, on one heavily loaded computer, with builds of `make quick`:

| Commit | Checks | Sections | Barriers | Restarts | Verdict |
|---|---|---|---|---|---|
| **1f3401c**, the last change to the system | 2,196 | 1,425,634 | 425,406 | 395 | passed |
| 43c13c9, stopped for a newer commit | 654 | | | | none had failed |
| f1a53b3, the second run | 2,129 | 1,682,581 | 1,136,144 | 372 | passed, though bugs 10 to 15 were there |
| f1a53b3, the first run, cut off after six minutes | | | | | **two failed, and [we do not know which](#two-failures-that-were-lost)** |
| ad1c360 | 1,967 | 2,038,027 | 1,192,945 | 142 | passed |
| 1e16991 | 1,967 | 1,061,921 | 646,598 | 142 | passed |
| 6b43447, stopped for a newer commit | 489 | | | | none had failed |
| ab11aeb, only the jobs nearest to what had changed | 1,707 | | | | two failed: bugs 4 and 5 |
| 98e613f | 1,956 | 1,068,214 | 755,266 | 140 | two failed, and [the check was wrong](#where-the-check-itself-changed) |
| 942fed2 | 1,760 | 1.2 million | 964,000 | | three failed: two for bug 1, and a self-test that had to change |

A release build of 1f3401c then passed 318 of the jobs with other seeds.

**On 64 machines**, `series.py --brief` ran that release build, once. All nine jobs passed. The machines were virtual, and linked by tunnels.

| Job | Mode | Faults | Checked |
|---|---|---|---|
| peak, 8,192 ranks | `continue` | kill, cut, pause, loss of power, a worker's death | 12,283,058 sections, up to 273,868 in a second |
| peak, 1,024 ranks whose locks mostly stay at their node | `continue` | kill, cut | 6,087,475 sections, up to 341,646 in a second |
| peak, 1,024 ranks, three runs | `continue`, `--data` | loss of power, kill, and two blackouts, followed by an empty disk and an old one | 6,544,685 sections; both disks were named and restored |
| chains, 256 ranks | `continue` | kill, cut, pause | 1,778,293 reads |
| regions, 256 threads | `stop` | a short pause | 320 regions |
| rumours, 248 ranks | `stop` | a short pause, and a kill | the job ended with an error, as it must |
| rumours, 248 threads | `restart` | `main`'s machine killed; cut, pause, loss of power | 343,738 letters, four restarts |

The brief series has no job with `--run-ahead` alone, no halos, and no `--resume` under `restart`. On real machines those were last checked at 1e16991.

**Earlier**, the series of that time ran a release build of 1e16991 on 64 machines. They were virtual, with four cores each, and linked by tunnels. Nothing wrong was read.

| Job | Mode | Faults | Checked |
|---|---|---|---|
| peak, 8,192 ranks | `continue` | kill, cut, pause, loss of power, a worker's death | 11,214,159 sections, up to 243,617 in a second |
| peak, 1,024 ranks | `--run-ahead` | two short pauses, two short cuts | 3,212,076 sections; nobody was lost |
| peak, 1,024 ranks, three runs | `continue`, `--data` | loss of power, kill, and two blackouts, followed by an empty disk and an old one | 7,601,974 sections |
| halos, 64 ranks | `continue` | a writer is killed and then its reader; cut, pause | 1,386 steps |
| rumours, 248 ranks | `continue` | kill, cut, pause | 482,890 letters |
| rumours, 248 threads | `continue` | the same | 239,803 letters, at the second try |
| rumours, 248 threads | `--run-ahead` | two short pauses, two short cuts | 216,513 letters |
| rumours, 248 ranks in teams of two nodes | `stop` | a short pause, and a kill | the job ended with an error, as it must |
| rumours, 248 threads | `restart` | `main`'s machine killed; cut, pause, loss of power | 319,941 letters, four restarts |
| crew, 256 threads, two runs | `restart`, `--data` | kill; a blackout, followed by an empty disk | 65 steps, each printed once |

**One of those jobs failed at first.** The timetable killed rumours' threads after 41 s, when 126 of 236 had finished, the last of them in that same second.
That job then got 60 s, with the same work and faults, and was run once more. It took 44 s. An earlier series, at c2adfd1, passed on eight machines.

## Two failures that were lost

The first run on f1a53b3 was cut off, and its logs and records were lost. One note was left: there had been two failures, and the second was "a wrong byte".
We know neither check's name. **Neither failure came back, so we cannot say that either is cured.** The same commit then passed all this, mostly at loads of 90 to 200 on 32 cores:

| On f1a53b3 | Runs |
|---|---|
| The whole check | 2,129 checks |
| Atlas, the one client whose complaint then spoke of a byte, with its own seeds and nine other sets | 361 more jobs |
| The jobs that come first in the whole check, and some later kinds | 548 more jobs |
| Scenes, whose complaints may also speak of a byte | 12,531 more, 4,089 of them with a mapped file |
| `mapping_is_synced_beside_a_neighbour` by itself, which had been written during the lost run | 56 |

There are guesses, and none is proved. That scene took 84 to 176 s in those 56 runs, and 28 of them passed the 120 s after which the driver calls a wait a hang. That could be the first failure.
And f1a53b3 really did give wrong bytes: in mapped files (bugs 10 and 11), and under a lock when one link lagged (bug 15). All three are cured, but no check of that time was ever seen to meet them.

Keep a run's log, and the folders of its failures, where they outlive the run.

## What is new

| | |
|---|---|
| Relay | Workers save diary entries under locks that nobody else takes. A vector clock carries word of them through other locks and the barriers of pairs. After each barrier, all that the clock names must be there to read, unlocked. |
| Chores | Threads draw atomic tickets, also in mid-section, exchange notes that they wrote unlocked, write to `main`'s descriptor and stream, signal each other, store in a mapped file and start children. Each records what it began and what returned. What a dead thread had begun may have happened once, or not at all. |
| Crew | An OpenMP program whose loops, reductions, `critical`, `atomic`, `ordered` and `copyprivate` have known answers at every step. |
| Sweeps | Locks are taken at even distances, or one again and again, with unlocked writes beside their data. No older client gave a node a pattern to foresee. |
| Rumours | Teams keep to their own barriers, several to a node or one on several nodes. Word of their saved and unlocked writes goes round a ring by plain locks, publishing mutexes, semaphores, barriers between teams, pipes, atomics, signals and short-lived threads. Workers read seldom, so that long chains form first. Batons change hands and locks, often to values that they have had before. |
| Neighbours | Halos, while one machine after another is lost, so that a halo's writer and its reader both are. |
| Spill | Jobs whose nodes are always short of memory. Those under `stop` fail unless pages were passed on: a first version was too small, and passed none. |
| Chains | Circles of workers follow random scripts of locks, nested and repeated ones too, barriers of overlapping teams, semaphores, signals, atomics and short-lived threads. Each worker runs a model of the documents, which says what every read must give. The order of a lock's holders comes from a file, or from polling under the lock. Some jobs have four teams on two cores. |
| Regions | Short OpenMP regions with reductions and teams of changing size, between which `main` alone reads and writes. |
| Witnesses | Locks that stay at their node. That node is killed, or its witness, or one after the other, or both. It is cut off from all but its witness, or only from that. |
| Relapses | Under `restart`, a second machine is killed, paused or cut off as the job goes back, or with a checkpoint every 30 ms. In other jobs a machine is lost while the rest are told that they have 8 to 48 MB free. |
| Folios | Threads share a mapped file byte by byte, change it by stores and by `pwrite`, sync it inside and outside sections, and know what each byte must be. `main` exits while others still sync. |
| Gates | A stencil whose barrier is made of a mutex and a condition variable, in four styles, with a sum on the same page. |
| Drawers | Under `restart`, each thread's symbolic link, modes and lengths must agree with its memory. Some waits outlast a checkpoint. |
| Passes | Stills, with a lock after each pass over 2,600 pages, and one or five passes in a step. |
| Series | Seventeen jobs for real machines, with a timetable of faults. |
| Together | Older and newer clients with two to four neighbours on a node, under `continue`, and through blackouts with old and empty disks. |
| Stop, ahead | The same under `stop`, without and with `--run-ahead`. A storm of short faults must cost nobody. One lasting fault must end the job with an error, and all that was recorded until then must still fit one history. |
| Restart | Threads and ranks. Five faults in a job, at least half of them on `main`'s machine, and blackouts or SIGTERM with `--resume`. The records are files of the job, so they must read as from one run without a death. |
| Scenes | 36 more, for teams, atomics, descriptors, signals, mappings and children. Scenes are now also played with two and three roles to a node, and with `--run-ahead`. |

**The new checkers can fail.** Each client passes on libc alone. Relay fails if it tells of entries that it never wrote, sweeps without
mutexes or when told of sections that never were, crew without barriers, and chores with additions that are not atomic. Chores' checker names
the right complaint for 13 tampered files. A job that survives a fault that should end it is noticed, and so are a repeated line of output
and a record's lost end after a restart. Rumours fails for each of five kinds of write that it tells of and does not make, and whenever it trusts
mutexes one step more than the job's `--consistency` says. Chains fails for a write that is not made, and when its model trusts hearsay or mutexes that
do not publish. On a build of 1e16991 it finds bug 6, and 5 of 10 such jobs fail. Regions fails for a write that `main` does not make, and for sums that are merged under no lock.
A hand-over that makes nothing serial is noticed, and so is a relapse that ends the job. The jobs of witnesses use the older checkers, and fail unless releases were witnessed.
Folios, gates and drawers each fail for a change that is not made. Gates also fails under `entry`, and folios for a file without `main`'s last stores. Crew's rarer constructs have no such proof of their own.
The scenes of a raced mapping and of settings failed on the builds before their cures. Three more of the new scenes have such proof. Those in which a team hears through a death pass
even without the team's barrier, since the system shows more than it must. The series' own judging of exit statuses has failed only for jobs that were not run.

## The promises

A plain name is a client with all its jobs, and one in `this face` is a scene or a check of the command. A promise held in the last run unless its row says otherwise.

| Promise | How it is checked |
|---|---|
| 1. A saved write survives a machine | ledger, peak, atlas, sweeps; alone on a node and together |
| 2. In order, never partial | the same, under `continue`, `stop` and `--run-ahead`; all but atlas under `restart` |
| 3. A dead holder's writes are discarded | the same; `holder_dies_beside_a_neighbour` and `dies_after_*`, with the survivors on the dead worker's node too |
| 4. A barrier of all shows all that was saved | ledger, peak, atlas, halos; `barrier_of_all_*` |
| 5. Never stale | ledger, peak, atlas; `alone_is_not_stale` |
| Killing, pausing, cutting off or restarting a machine never costs a right answer | every job with faults, under each `--on-failure`; reboots; faults at the onset and on choked links |
| A machine that comes back with an old or empty disk catches up before it votes or answers | every rejoin and reboot, after which another machine fails; blackouts with empty, old and damaged disks. It is judged by what clients read and by `status`. Votes are not seen from outside |
| Saved data is never lost | the final audits of ledger, peak and atlas, also after blackouts. With more failures than copies the job must stop, and say so |
| Neighbours; nested locks; condition waits; after unlock; changing lock; `free` in a section; publishing mutexes | as in entry 50, and again together, ahead and under `restart`; sweeps' margins |
| An unlock in doubt; cut off; more failures than copies; rejoining; `--data` and `--resume` for ranks; `--cache`; sealing; the header; the command | as in entry 50 |
| Writes outside any lock | as in entry 50; chores' notes |
| An inner publishing mutex saves the outer section, unless the job outlives its workers | `inner_mutex_saves_the_outer_section`, `publication_leaves_out_held_writes`. The latter also needs the warning, with both locks |
| Teams see what happened before: through locks, barriers, signals, creations, joins and deaths | rumours, in every mode; relay; halos' teams; `team_*`, `*_outsiders_writes` |
| A publication passes on all that a worker wrote or was shown, by a team's barrier too | rumours, in every mode |
| What is published is seen by all who come after, by any chain of locks | chains, in every mode. **Bug 6** |
| Teams that outnumber the cores, and wait for or poll each other, still finish | the crowded jobs of chains and rumours |
| A release that is only at its node and its witness survives either; the loss of both stops the job | witnesses; the series' `peak-own` |
| Under `auto`, a signal under three mutexes makes sections serial | rumours with a hand-over, under `stop`, ahead and `restart` |
| A serial section lets others run while it waits | chains, whose sections wait for locks and sleep. A spin or a blocking read in a section is not checked |
| A barrier or queue that is made by hand works under `auto`, and no wake-up is lost | gates, in every mode; parcels; `hand_made_queue` |
| Data may change locks across a publication | rumours' batons |
| `--consistency release`; `serial`, and where it is refused | rumours, under `stop` and ahead, and for `serial` under `restart`; `command-bad_input` |
| `--keep-free` changes no answer | spill. That it saves a machine from running out of memory is not checked |
| The ended and the joining do not count for a barrier of all | `*_does_not_count_for_a_barrier` |
| Published bytes are on two machines before they leave their node | halos' and flood's audits of the dead; neighbours; rumours' notes; `atomic_outlives_its_machine` |
| Only a page that one node keeps rewriting may be lost, and never with a worker alone | stills, restless and in passes too; rumours' bulletins; `owned_page_*`, `*still_page*`, `seldom_rewritten_page` |
| A lost page stops the job, and is never old | restless stills; halos together; rumours' pulses; `ended_threads_machine_dies`, `lost_pages_are_not_dealt_again` |
| `--workers-per-node`, and `main` is not counted | `command-placement`. The default on real machines is not checked |
| `--run-ahead`: no program can tell, and none goes on without a lost section | all jobs ahead; scenes; `early_unlock_is_never_missed` |
| `--run-ahead` is refused in a job that outlives its workers | `command-bad_input` |
| `stop`: a death ends the job, and is named | each job's last fault, of seven kinds; `a_death_stops_the_job` |
| `continue`: the dead are named, with a caveat at the end | `deaths_are_named`; the rest as in entry 50 |
| `restart`: any machine may die, and the program sees no error | restart's jobs, of eight clients. **Bugs 2 and 3** |
| `restart`: a second fault while the job goes back, or during a checkpoint | relapses, of six clients. Two machines are lost together only with three copies |
| `restart`: short of memory, the job gives up copies or stops with the reason, and is safe again after a checkpoint | relapses. The shortage is posed, so that nobody is killed for memory is not checked |
| `restart`: a kill after the program's end; a directory that children have filled | not checked |
| `restart` for ranks, and with `--rerun-children` | restart's jobs, of five clients as ranks; chores' children. Rust ranks are not checked |
| `restart`: files are put back, and output comes once | their records, and chores' files; crew's output. Chores also rename, overwrite and remove files and folders. `command-input*` for standard input. Drawers for symbolic links and modes. The stops for hard links, named pipes and inherited descriptors are not checked |
| `restart`: `--resume`, also with an empty, old or damaged disk | crew; rumours and the ledger, as ranks too. **Bug 4** |
| `restart`: SIGTERM takes a last checkpoint | the same, with the signal sent to one command, to all, and to every process. Nothing from before it may be done again. **Bug 5** |
| Read-modify-writes are atomic, and publish | chores; crew; `atomics_share_a_word`, `handlers_add_too`, `dies_just_after_a_failed_swap` |
| Fences, futexes and spin locks | `fences_order_stores_and_loads`, `mutex_made_of_a_futex`, `spin_lock_with_a_release_store` |
| A sequentially consistent store orders earlier writes | `sequential_store_orders_earlier_writes`. **Bug 1**: only if the reader fences too |
| An atomic in a section saves only itself, under `continue` | chores; `atomic_in_a_dead_section` |
| OpenMP: regions, schedules, reductions, `critical`, `atomic`, `ordered`, `single`, thread-local data | crew and regions, under `stop`, ahead and `restart`. Crew's `rare` jobs have tasks, nesting, locks, `sections`, `copyin` and `lastprivate`. Fortran is not checked |
| OpenMP is refused with `continue` | `command-openmp_needs_all_its_threads` |
| Descriptors and streams work from any thread; a write is made at most once | chores; `descriptors_are_shared`, `descriptor_outlives_its_opener`. `DIR`s and Fortran's units are not checked |
| They fail, and do not hang, when their opener dies; a dead caller holds nothing | `files_die_with_their_opener`, `reader_is_freed_*`, `dead_reader_takes_nothing`, `stream_is_unlocked_by_a_death` |
| Lines stay whole, in the order of the locks | chores; `output_follows_the_locks` |
| Pipes and signals publish | `pipe_publishes`, `signal_publishes` |
| A signal reaches any thread once, and its handler may use shared memory | chores; `handler_ends_a_wait` |
| A mapping and its file agree, and a dead section never reaches the file | folios, in every mode; chores; `mapping_*`, `dead_section_never_reaches_the_file`. **Bugs 9 to 11** |
| The working directory, `umask` and the environment are the whole program's | `settings_belong_to_all`. The time zone, the locale and `std::cout` are not checked |
| Any thread may start a child, or wait for it; a child's writes are its own | chores; `children_belong_to_all`, `childs_writes_are_its_own` |
| `LOCKCLOCK_LOG` | `command-logging` |
| Seeking in the standard streams; `fflush(NULL)`; a kill before the last flush; libraries and `dlopen`; Python; C++, with `shared_ptr` and `future`; the Rust crate; large atomics; the warning about spinning; keys and random numbers; ssh and Slurm; `--trace`; any figure of speed | not checked |

## Bugs found

1. **A reader saw a sequentially consistent store, and then older data than was written before it** (4 runs of 5, with no fault). ATOMICS.md
   gave such a store as the cure for a release store. But the reader's load is a plain one, which orders nothing. The specification allows that, so the
   document changed and the system did not: the reader needs a fence. Earlier tests missed it, probably because none read many pages just after polling a flag.
2. **Under `restart`, a machine that was paused and woke wrote once more to a file that had been put back** (`restart-mappings`, `restart-halos`). The job
   then ended with an error. RESTART.md allowed it as a narrow window, but it came in 2 of 23 pauses. It needs threads that write files all the time, and
   a machine that wakes just as the job goes back. [Entry 124](124-two-bugs-in-going-back.md) has the cure.
3. **Under `restart`, an OpenMP thread died of a segmentation fault** about a second after the job's fifth restart (`restart-crew`, at 3c8899b). The job ended with 139. The probable cause, and its
   cure, are in [entry 124](124-two-bugs-in-going-back.md).
4. **After a blackout, `--resume` did not put all files back** (`restart-disks-old`, and twice more with other seeds). An old disk had the right checkpoint but not the
   end of the undo log, and its log was used. The job stopped, since an open file had the wrong length, but a closed one would have stayed wrong unnoticed. It needs
   a copy of the disk that is younger than the last checkpoint, and that this copy is the one chosen: about one such blackout in thirty. 512ee4a takes the longest log, and has
   a test. 128 such blackouts passed at 1e16991, and as many at ad1c360.
5. **SIGTERM to every process sometimes took no last checkpoint** (`restart-terminated-ranks-ledger`). The signal reached a worker that had already paused, and so was pending,
   which puts a checkpoint off. Work was lost, but the answer was right. It is a narrow race, and the test of Slurm, which had been passing, met it at about the same time. 4763aa1 is the cure, and has a test.

**What this check missed.** Those who wrote the system found these.

6. **A write was old at the end of a chain** (cured in 19b88e3). It was saved under a lock and published by the barrier of a team on one node, and a member took that lock again.
   A second node took it too, and told a third through another lock. Relay and rumours missed it, since they save their entries under locks that nobody else takes, and take word that
   comes through a plain lock to show nothing before the next barrier. Almost any other traffic also mends it. Chains' first versions found it about once in a thousand scripts,
   and the last finds it in a few dozen, since its scripts are short and begin with a write and a barrier.
7. **Under `restart`, a thread that was killed after the program's end lost what its streams held** (1238e0e, 410243f). No job here has a fault so late, and none has one now.
8. **With `--rerun-children`, a directory that a child had filled could not be removed**, and the job stopped (fb28a51). Chores' children write no files.

**Later bugs.** This check found the first. It missed the others, which came from reviews and other tests.

9. **A byte was missing from its file just after its `msync`** (cured in f1a53b3). A neighbour had written it back first, and a thread on another node then undid that.
   No earlier test synced one page from several threads of one node. [Entry 75](75-mappings-and-their-files.md#a-twin-that-was-newer-after-all) has this and the next two.
10. **Another thread's write-back undid a `pwrite`, the stores before exit, or a byte that was synced within a section** (4229530). Chores never write to the file that they map, and the scenes
    wrote and stored different bytes. Folios was written once the review had told of these. It failed 9 of its 21 jobs on f1a53b3, in every mode, and none of 84 with the cure.
11. **A new mapping missed the write of a thread that had not heard of it** (ce18392). Every client mapped its file before the writers began. The scene that was then written failed 34 runs of 36 before the cure.
12. **A thread that was killed before its last flush lost its output, and the job did not fail** (768e601). It is bug 7 outside `restart`, and no job here has a fault so late.
13. **Under `restart`, long waits never ended, and pipes, links and inherited files were put back wrongly** (c333ab2, c2dfd13; [entry 181](181-going-back-under-review.md)). Our jobs varied the faults, and hardly what the program did to files. Drawers now has some of it.
14. **What a process keeps for its threads was each thread's own, and two quick paths of C++ ordered nothing** (entries [184](184-what-a-process-keeps.md) and [185](185-threads-that-need-not-wait.md)).
    The documents had allowed much of the first, and this check has no client in C++.
15. **An old byte was read under its lock** (1f3401c; [entry 87](87-owned-pages.md#a-borrower-that-had-yet-to-hear)). The simulator found it. One link must lag while a recall, a write-back and a token's journey take place on others.
    Our jobs do stall single links, but none was seen to meet it, and none aims at it now.
16. **A system call crashed its thread if an unused register held a shared address that had not been dealt** (7580370). A random test met it once in 595 runs. It depends on what was left in a register, and our clients make few rare calls.

The simulator found that a warden which wakes from a pause could put files back under a later incarnation (1beecc1). No job here
paused a machine during a restart, as relapses now do. It also found the two stops that ad1c360 cures, and others that [entry 126](126-checkpoints-in-the-simulator.md) lists.

**Two failures came from outside.** In `halos-one-node-storm`, at 5452232, a machine's command ended without a word during a pause of 3 s. The same befell `parcels-cache-storm`
at 2ed1023, and by then the driver recorded the cause: SIGHUP. It came just as the shell that had started the check ended. A stopped `sleep` gets the same signal there, with no
lockclock. The first is probably the same. In both, the job dropped that machine and went on.

**GNU `sort --parallel=4` crashes now and then**: in 6 runs of 48 under `auto`, and 5 of 168 under `release`, with no warning. That is within the
memory model. Helgrind shows, natively, a word that is written under one mutex and read under another. So the test that ran `sort` was unsound, and no
longer runs it. [Entry 160](160-serial-sections.md) has the cure, and the test is back.

## Where the check itself changed

| Change | Why |
|---|---|
| Halos' teams must see what a member had been shown, and no longer all that a file had told of | The specification's new rule for teams. Barriers of all are checked as before |
| Halos reads last, and may be stopped by, an edge whose steady reader is on its own node. It skips a team that lay within one node and died whole | The specification's new rule for unlocked writes. Two jobs of `halos-one-node` failed before this: such a team's slabs were older than its last barrier, or zero, with no stop. Nothing had left that node but a file's length |
| The self-test `misplaced_trust` uses restless stills | It failed, since storing the same value no longer makes a page stay with its node, so nothing was lost. Restless jobs were added; the older ones are unchanged |
| `sequential_store_orders_earlier_writes` has the reader fence | Bug 1. It follows the changed document, and is weaker than it was |
| Halos may be stopped by a page that a worker has just announced as its first read of an edge that no other node was using | `together-halos-0` failed at 98e613f. Rank 3 first read node 0's edge just as that node was cut off, and the specification allows that stop. The workload and seeds are the same |
| Output may be repeated by as many bytes as the job has announced | `restart-disks-old` failed at 98e613f. The job announced 8 bytes and repeated 8, but the judge looked for other words, after which it would have allowed any number |
| One job of the series has 60 s, and not 42 | [See above](#the-last-runs). The 42 s were the timetable's, and no promise. This change and the two before it were accepted by someone who had not written them |
| Chains' first model had a publishing mutex publish what was written under itself | It failed in most runs, on old builds too. The specification leaves out what is written under a lock that is still held, and the memory model now says that this goes for the mutex itself |
| The long scene of a mapping hangs if it makes no 500 turns in 120 s, and no longer if all 5,000 take that long | Under load it was slow, and its answers were right. The 120 s were never a limit on speed. Its work and assertions are the same, and someone who had not written the change accepted it |
| `series.py --brief` leaves out `peak-ahead` too | To end within seven minutes. No failure led to that |
| Each byte of a value of chains differs from the one before | One of some 300 trial runs failed. A write under nested locks had left one byte as it was, and such a store binds nothing |

## Other tests that were changed

Each was judged from its diff.

| Change | Verdict |
|---|---|
| Harnesses pass `--count-main`, or one worker to a node | as strict: it keeps the old placement |
| The oracle checks a thread's number when that is asked for; the simulator draws workers to a node, and bursts of creations | as strict, though seeds now mean other programs. The new draws were not read |
| Tests that expected a refusal of atomics, OpenMP, or another thread's descriptor or signal now expect the native answer | as strict, under the specification's new rules |
| `taken-later` blocks its signal first; `replace` uses a file of its own; `map_and_store` closes its file | as strict: each still reaches the case that it was for |
| `plain-unlock` went from 400 rounds to 50, and `bulky` from 100 to 20 | **less strict**, as they look for rare races. At the old sizes each gave the native answer in 4 runs of 4, in 21 to 40 s on an overloaded machine |
| Pages are lost with a node and not a worker, in stories, the oracle, fault tests and scenes | as strict, or stricter: a worker's death may no longer stop the job |
| The scenes and the story of an outsider's write tell through a lock; a barrier of all has its own scene | as strict as the new rule for teams |
| Stories of delegations force a round; a page is claimed after two barriers of its other user | as strict for safety |
| Stories of waiters ask for no stale page at their turn, and not before; two stories of halos that left early became one | less strict about optimisations that are gone, and as strict about what is read |
| Regenerated traces of messages; the replaced planted bug; the fault driver's new traffic | not judged |
| `sort` left the test of shared files | right, as above; `zstd` and `lbzip2` still test the files |
| A full disk is posed by a preloaded `pwrite`, and not by a limit on file size (191d29c) | as strict: the node must still give up, and nothing may be lost. Only that one call fails now |
| The test of `malloc` and lost pages waits for the claim (b730d72) | as strict: each case now surely loses a page |
| The wardens' model pauses wardens (1183393) | stricter |
| It forgets a job once every warden that knows of one knows of another (27a3b3b) | **slightly less strict than RESTART.md**, which allows a new job only when every machine has started again. The model does not ask that of machines that are dead. Two jobs that live at once are still caught |
| It expects progress only from an incarnation that a living warden knows (09c08fe) | **less strict than before, about progress only.** A second loss that comes before any survivor has learnt of the restart may now leave the job stuck. The specification promises one loss at a time, and no assertion of safety changed |
| The oracle owes a team on one node only the saved writes that it has heard of (0ddca8c) | **It was less strict than the specification** in two chains: a death and then a lock, and a signal and then a lock. 823512c follows both, though signals only in runs without a failure. A write counts as heard of only once its section has ended |
| Stories of delegations meet at a new barrier (0ddca8c); a biased acquire reads three times first (e783b44) | as strict: each still reaches the case that it was for |
| The oracle checks a page at a time (31b8bb2) | as strict |
| The test of a blackout removes one announced repeat of output (24615f7) | as strict as RESTART.md |
| `chaos restart` strikes sooner after a run with no fault (edf8e02); the Fortran storm's program ran longer (5d2e1a0), and has its first size again (6b43447) | as strict: the same number of faults must strike, and every run is compared |
| More rounds of `freed_scratch` (b3a6324), and more seeds for the stories of restarts (25b7fb4); a test stops waiting for a job that has ended (704e127) | as strict, or stricter |
| Traced ranks touch cold pages (afaf4fc) | stricter in what it asks, a fault of each kind. It no longer asks that a section faults, which nothing promises |
| A member that has used a lock stays on its mesh; the oracle lets a worker stay for two meetings (27d6dfc) | as strict: the same read is checked. One of three kinds of simulated steps now always has regions where a failure ends the job, so those seeds mean other programs |
| The wardens' model excuses a second job, or a stuck one, only where no warden could know better (5203352) | stricter. It takes back most of the two loosenings above |
| The judge lets a job stop sooner once it has said that it has fewer copies (61396a0) | as strict: saying so fails the run, except in the new story of short memory |
| Stories and usual seeds give neighbouring locks their own homes (19b88e3) | as strict, since it keeps their old placement. Only real processes then run the usual placement |
| The tests of guesses and strides (19b88e3); ten different messages share a packet (a495de7); each kind of vector is checked (3af1445) | as strict, for new behaviour |
| `sort` is run under `auto` too (250b978); a thread that stays stopped at the end (410243f) | stricter |
| Planted bugs are added, and moved between seeds and stories (a42543a, 8612d99, 112e121) | as strict: each must still be caught, and more of them now by seeds |
| After a wake-up, a join or a creation, the oracle owes a team the writes that were begun before that, and not all up to its barrier (ba1dbd9) | **less strict than before, and as strict as the specification.** Seed 19717 had failed for an outsider's write that was earlier only by the clock |
| Regenerated traces with witnesses and new fields | they record the new messages, and judge no promise |
| Rewinding standard input under `restart` must stop the job, and not only warn (627b791) | as strict about silence. It no longer asks that the job finishes, but that program never read after its rewind |
