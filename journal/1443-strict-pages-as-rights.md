# 1443. Strict pages, as rights on top of the page protocol

**State: a prototype, which is not live.** It is `74119013`, and `352d87b1` takes it out. Ordered stores remain the way of strict jobs.

## The problem

[Ordered stores](742-ordered-stores.md) send every store to a private copy, and have its readers stand still while it is shown. Threads of one machine take turns at a page too. Built by plain `gcc`, the yardsticks wait for 4 to 15 times as many round trips as marked.

## The options

| | Why not, or why |
|---|---|
| A second page protocol, with the bytes in the grant, as IVY has | A move would take three hops. But checkpoints, discards, eviction and lost pages would each need a second form, and a running job would have to change from one to the other. Not built |
| The tokens of atomics, for whole pages | Their holders ask before each access, so a recall takes no mapping away, and their home counts words. Only the list of holders is alike. Not built |
| **Rights on top of the present protocol** | One node may write a page, or many may read it. A node grants a worker only what it has the right to. Before it gives a right back it interrupts its workers, and publishes the page. It is about 450 lines |

Workers use the image in sections too, locks carry no bytes, and a trapped atomic is the bare instruction. A block's home is its directory (`strict/home.rs`), and adds to each grant the pages that nobody else wants.
A node asks for as many pages again as it has just below the fault, or for the run that it last lost (`strict/user.rs`).

## What it gains

Sequential round trips of `--report`, on four nodes of four workers with `--link 2ms,200M` and `restart`. The arguments are those of `tests/tests/budgets.rs`, but `solver` has 8 steps. All gave the marked digests. These are single runs at a load of 50 to 95,
and the counts of runs that pass pages back and forth differ by up to twice.

| | Marked | Ordered stores | Rights, held for 1 to 2 round trips | For 4 to 8 |
|---|---|---|---|---|
| `survey` | 268 | 1,562 | 434 to 490 | 405 |
| `migrate` | 179 | 2,727 | 420 to 795 | 364 |
| `wave` | 110 | 1,077 | 784 to 920 | 800 |
| `gradient` | 207 | 819 | 1,127 to 1,885 | 735 |
| `solver` | 286 | 1,890 | 3,927 to 6,617 | 3,126 |

`survey` changes the protection of pages 4,000 times, where ordered stores do so 105,000 times and marked code 5,400. The six litmus tests of strict and plain jobs pass, with the shorter hold.

So it is within twice the marked count for `survey`, and near that for `migrate`. It gains little on halos, and loses on `solver`, whose threads all write the same few pages. A step of `wave` takes eight round trips where marked code takes one:
the reader recalls the halo and awaits its publication, and the writer then recalls the reader's right. No single writer can do with fewer than about four, so a short step will not come within 1.2 times.

| Tried | Result |
|---|---|
| Asking for the rights to all that the predictor would fetch | Worse. `survey` waited for 725 round trips against 490, and `migrate` sent 22,500 messages against 9,000. A wrong guess takes a page from a node that is using it |
| Ending a hold when its worker comes to a barrier | Within the noise: 922 against 920 for `wave`. It is still in |
| The longer hold | The table has it. It costs nothing where pages are not contended |

## What it lacks

1. **Pages with holes give wrong answers.** The first page of a file's globals has the loader's words too, so each worker has a private copy. Eight threads on two nodes added 16,000 to a counter there, and it came to 4,000. One on the next page was right.
   Such a page needs one writing *worker*, which stores its copy to the image when it is recalled and before it sleeps. That is a small part of `worker/exclusive.rs`. Binding all symbols at the start would take most holes away, but not those of copy relocations.
2. **Output and settings.** `ordering::before_showing` sends a thread's lines before any later store can be seen. A recall does not wait for the worker, so those must be sent as they are printed. The same goes for `pass_on_if_ordered`,
   and for the wait in `services/stacks.rs`, which can then go. The prototype only has `ordering::is_on` answer no.
3. **Late stores.** A worker within the runtime or a system call serves its interrupt only as it leaves. Its stores until then are merged by bytes, and its next unlock publishes them (`Rights::late`). That is argued, and not tested.
4. **Epochs.** Nodes must report their rights, and ask again. Nothing is forgotten either, so the directory needs a sweep.
5. **Turning strict** in a running job has been tried only at the first thread.
6. **The simulator** has no interrupts. A simulated worker would have to refresh before its next access once it has one, and the oracle would then demand the latest value of every load.

For speed, the next step is to send a page's diff with its `Return`, and to ask for a page while its right is on the way. After that, measure `solver` again before ordered stores are deleted.
