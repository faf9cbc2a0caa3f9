# Which of the locks' mechanisms stay

Each was switched off alone, in a build of `8e03260` with a switch for each and no link-time optimisation. It stays if `survey`, or a workload of `lockclock bench` with its default
kind of section, is then 10% slower or sends a quarter more. The runs were taken in turn, five of each unless fewer are shown. **The machine was shared, at a load of 80 to 130 on 32 cores.** So most
runs have a long `--link`, where round trips decide and the load matters little.

## `survey`

`--run-ahead`, 16 shots of 4 steps on 4 nodes of 4 threads, 20 ms apart. Each team makes four shots, and a full shot computes for about 2.1 s.
So 8.4 s more here would be 10% of a real run at 2 ms.

| Without | Seconds | Median | Waits in acquires, faults and unlocks, s | µs of processor time a section | |
|---|---|---|---|---|---|
| nothing | 11.4; 13.7; 12.6; 9.8; 10.5 | 11.4 | 55 | 156 | |
| guesses | 21.0; 24.0; 21.9; 22.6; 21.5 | 21.9 | 169 | 276 | stay |
| biases | 21.6; 23.5; 18.4; 22.2; 16.7 | 21.6 | 54 | 320 | stay |
| tokens kept for revisits | 19.8; 17.6; 13.5; 14.9; 11.4 | 14.9 | 77 | 179 | |
| tokens kept after three grants | 13.9; 11.1; 9.6; 11.9; 11.3 | 11.3 | 55 | 174 | |
| both of those | 37.5; 31.6 | | 230 | 440 | stay |
| lazy grants | 13.4; 12.5; 10.9; 14.6; 9.9 | 12.5 | 58 | 162 | see below |
| glimpses | 12.1; 13.1; 10.1; 13.3; 8.8 | 12.1 | 54 | 167 | see below |

Either rule for keeping a token covers for the other here. Both stay, since only the second keeps a lock that is read and never written, and only the first is in time for a run of eight sections.

| Job | Without | With it | Without it | |
|---|---|---|---|---|
| `--passes 10 --run-ahead`, 2 nodes, 2 ms | biases | 7.8; 10.7; 15.8; 9.3; 8.0 s | 19.9; 32.3; 34.8; 28.2; 17.2 | stay |
| the same | copies between sections | the same, and 55 µs a section | 10.2; 15.2; 9.0; 11.1; 8.2, and 68 µs | stay, by processor time |
| `continue`, 4 nodes, 2 ms | witnesses | 13.3; 14.2; 11.4; 12.6; 13.9 s, waits 21 s | 14.4; 12.0; 11.5; 15.4; 17.3, waits 27 s | stay |
| `continue`, a small area, 10 ms | witnesses | 10.5; 10.3; 11.3; 10.5; 9.7 s | 11.6; 11.5; 11.1; 10.6; 10.9 | |
| the same | piggybacks | the same | 10.4; 10.6; 11.0; 10.1; 11.0 | **gone** |

Witnesses are near the line: 5 and 8% here, where the load hides waits, and [10 and 16% on real machines](119-witnesses.md). They are the next to go if `continue` matters less.

## The benchmarks

All under `stop`, 10 ms apart, in sections a second.

| Job | Without | With it | Without it | Bytes a section | |
|---|---|---|---|---|---|
| spread `records`, 8 nodes | fetching the mutex's page with its token | 1,197; 1,216; 1,151; 1,161; 1,191 | 920; 929; 891; 909; 908 | +11% | stays |
| the same | piggybacks | the same | 1,222; 1,162; 1,162; 1,160; 1,167 | +2% | **gone** |
| the same | whole records in tokens | the same | 1,208; 1,184; 1,145; 1,147; 1,190 | 0% | **gone** |
| `hot`, 16 nodes | the same | 1,801; 1,689; 1,683; 1,742; 1,805 | 1,627; 1,549; 1,618; 1,790; 1,802 | +7% | |
| the same | the pool | the same | 1,015; 1,052; 927; 1,066; 1,031 | +30% | stays |
| the same | saving at a visit's end | the same | 1,725; 1,739; 1,772; 1,740; 1,674 | +34% | stays |
| `scatter`, 8 locks, 16 nodes | lazy grants | 407; 402; 413 | 399; 409; 418 | +47% | stay |
| `hot --ring 1M`, 8 nodes | following moving writes | 915; 889; 869; 792; 846 | 346; 323; 350; 312; 306 | +2% | **gone** |
| `shapes --by-hand 1`, 4 nodes, 2 ms: seconds | ties | 4.5; 4.6; 6.2; 6.0; 6.8 | 4.6; 6.8; 6.6; 6.9; 7.7 | -9% | **gone** |

**Two removals cost something.** A ring under one busy lock is 2.7 times slower. A barrier made by hand is 14% slower here, and [was 1.9 times on six machines](182-barriers-made-by-hand.md). The README sends the first kind of program to one
machine. None of the five public seismic codes that we run has a condition variable, and ties never worked with `--run-ahead`, `restart` or `continue`.

## What we could not settle

Three mechanisms save processor time or wake-ups, which this load drowned: `scatter` on loopback ranged from 2,500 to 8,400 sections a second with no change at all. They stay on their earlier runs.

- **Glimpses:** [`scatter` was 14% slower](94-what-a-section-costs.md), and each of its sections would take a page of the image.
- **Waking waiters ahead:** [`hot` on one machine made half as many sections](180-sections-again.md) when they slept.
- **Publishing what many locks would repeat** is a bound, and no benchmark reaches it: [2 MB under 256 mutexes did not end](115-three-cliffs.md).

The last commit with ties is `7cbfd55`, with piggybacks `40ade33`, and with moving writes and whole records `22b2133`.

## A token's states

A token had four whereabouts and six flags, and one state with no name: it waited for its bytes to be saved by pretending to have used all its turns. That is now `Draining`, and what belongs
to a request or a stay lives in that state (`lock/token/whereabouts.rs`). The simulator checks the invariants of every token and line after each step. None failed at first. Where unlocks run ahead a token no longer drains at all.
