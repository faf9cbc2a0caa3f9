# Spreading a checkpoint, and when to take the first

## One share for each machine

A machine's whole part of a checkpoint was one share, copied to the next machine. Pages were dealt to whoever had written them. So all that `main` had filled was
read back to `main`'s machine and copied to one other, and a lost machine's threads and pages all landed on one survivor.

| Question | Options | Kept |
|---|---|---|
| Who saves a page? | its writer, by three ranks of likelihood; each node takes what it owns; the conductor deals by what the homes say | The last. If nodes chose for themselves, a page that changed owner meanwhile would be saved by nobody. The homes' word is only a hint, since any machine can read any page |
| How are copies spread? | a holder for each page; several shares for each machine | Up to 16 shares, each with another second holder. All that holds, sends, checks and runs a share stays as it was |
| Which share has a page? | a function of its address; the one that had it before | Both: new pages are dealt in stripes of 2 MB, and stay. A share keeps its number and holders through restarts, so the checkpoint after a loss is still a difference |
| Where does a thread go? | with the pages that it wrote; to the emptiest share | The second. Its pages then cross the network once more, when it first writes them. Following the writer would need the pages by worker, and puts all of `main`'s in one share again |

The price: with two copies, any two machines within 16 places of each other now have a share in common, where only neighbours did. Two losses before a repair were never promised.

An incarnation lists every share, which is a thousand of them on 64 machines. So a beat now carries the incarnation only to a machine that has not named it.

A first version loaded all of a machine's shares at once, to save rounds. It then asked for all their memory in one piece, and the test of a survivor with little memory failed.
They are loaded one by one again.

## What a short job paid

Speed-ups are timed from launch to exit, so the first checkpoint matters more than the later ones. It came after 5 s whatever its size, and a program that ended meanwhile waited until it had been sent.
The pieces were all queued at once, ahead of output and of the undo log. Now at most 16 MB are on their way, the program's end abandons the rest, and the first checkpoint
waits for 33 times what the fullest machine's pages would take at 200 MB/s, or five minutes. That rate is a guess. A job that has failed once does not wait.

`hoard` with 1 GB and six steps of a second, on 4 posed machines with `--link 2ms,50M`; three alternating runs on a shared, overloaded machine:

| | Seconds from launch to exit |
|---|---|
| `--run-ahead` | 7.3, 7.8, 8.0 |
| `restart`, before | 11.5, 11.5, 11.7 |
| `restart`, now | 7.3, 8.0, 8.2 |
| `restart --checkpoint-every 5s`, before | 11.5, 11.9, 11.9 |
| the same, now | 8.3, 9.8, 10.7 |

A program that does nothing, as the median of seven such runs, in ms:

| | `--run-ahead` | `restart`, before | now |
|---|---|---|---|
| 4 machines, 2 ms apart | 125 | 213 | 168 |
| 4 machines, 50 ms apart | 1,285 | 1,739 | 1,664 |
| 16 machines, 2 ms apart | 165 | 575 | 430 |

Two waits of 20 ms went: the founder now answers a warden as soon as it hears it, and a head tells the wardens of the end. What is left is about seven round trips, and a handshake between
every two wardens, all of which one machine makes here.

## Two bugs beside the way

A warden that was cut off from the others for 30 s gave up, and told the head so as if the job had ended, though the majority went on. That was found by reading, and it now only leaves.

The test of output to a terminal failed in every mode. The library's constructor looked for its variable with `getenv`, but runs before libc has an environment.
