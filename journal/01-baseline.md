# The baseline

Commit `8071eb1` is the first that does the main job from start to finish. Later versions are measured against it.

These figures come from one virtual machine with 32 cores (Linux 7.3), which other work kept busy: the load
average is given beside each. They show where the project began, and no more. To compare, build this commit and
take turns with it. Every answer was right in every run, and no run is left out.

## The main job

`lockclock run --nodes 4 --ranks 8 -- build/rtm`: 24 shots on 768 by 288 cells, in four teams of two. The image,
`bf1bf14b3097cf00`, is that of the native threads program.

| | seconds | user + system CPU, s | load |
|---|---|---|---|
| lockclock | 42.0, 44.5 | 172, 178 | 34, 26 |
| 8 native threads | 9.9, 10.9 | 62, 62 | about the same |

Each team meets at about 20,600 barriers, so a step takes 2 ms where native threads need 0.5.

## The workloads

`benchmarks/watch.py WORKLOAD --nodes 8`, in a network namespace of its own. 64 workers, or 500 for `hot` and 8 for
`stencil`; 5 seconds unless it says otherwise. Wire bytes are the nodes' own count, headers included.

| Workload | sections/s | acquire p50 / p99, ms | unlock p99, ms | wire bytes per changed byte | load |
|---|---|---|---|---|---|
| `records`, 10 s | 57,900 | 0.33 / 1.9 | 2.4 | 3.69 | 29 |
| `records --skew 0.99` | 42,100 | 0.29 / 14.0 | 1.5 | 3.69 | 29 |
| `records --layout spread --skew 0.5` | 35,600 | 0.52 / 2.4 | 3.0 | 3.77 | 53 |
| the same with `--barrier-ms 100` | 25,900 | 0.51 / 2.7 | 3.0 | 6.07 | 71 |
| `scatter` | 39,600 | 0.32 / 2.0 | 2.6 | 4.82 | 100 |
| `hot`, 60 s | 4,770 | 99 / 169 | 1.6 | 2.72 | 214 |
| `hot --ring 1M` | 3,370 | 150 / 232 | 3.3 | 3.92 | 218 |

`stencil --warmup 10`, 128 MB a worker, at load 240: 297 ms a step, and 2.87 wire bytes per halo byte. Native threads
had taken 38 ms while the machine was idle.

A first, 2-second look at load 40 had given `records` 26,100 a second, `scatter` 38,600 and `hot` 5,280.

## What it already showed

- **No page moves.** In the 10-second run of `records`, the loopback interface carried 3.84 bytes for each byte
  changed, from the job's start to its end.
- **No history.** In 60 seconds of `hot`, the largest node grew from 8 to 23.6 MB during the first half, and not at all
  in the last 20 seconds.
- **Size.** One worker ran 203,945 sections of `scatter` over 64 GB with one way of detecting writes and 179,795 with
  the other (`userfaultfd` and `mprotect`, side by side), each on a page that was almost surely new. 256 nodes with 512
  ranks ran `records` on this one machine, at 10,800 a second (load 314). All three ran without privilege.
