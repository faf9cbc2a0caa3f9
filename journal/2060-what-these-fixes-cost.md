# What the fixes up to `ee162e17` cost, and how they were checked

## Time

The method is that of [1870](1870-what-the-fixes-cost.md): three runs each in turn, the `quick` profile, and `--nodes 4 --link 2ms,200M`. Each program gave one digest in all its runs.

| Job | `02b18b0f` | `ee162e17` |
|---|---|---|
| `survey` with `restart`, in seconds | 4.12; 4.18; 4.12 | 4.41; 4.16; 4.16 |
| `gradient` with `restart` | 1.93; 1.94; 1.97 | 2.04; 1.90; 1.99 |
| the whole command, for `true` | 0.071; 0.061; 0.064 | 0.078; 0.068; 0.067 |
| the same for `rm` of 300 older files, with `restart` | 1.20; 1.19; 1.16 | 2.06; 2.08; 2.07 |
| `bench records`, in sections a second | 13,659; 13,833; 13,778 | 13,595; 13,639; 13,678 |

Only [removals](1981-who-has-taken-a-name.md) have clearly become dearer. The unlocks of a rank with threads under `auto`, and atomic loads with `--data`, do more too, and were not measured.

## Checks of clients' records

| Code | Jobs | Faults | Verdict |
|---|---|---|---|
| `02b18b0f` | 1,003 | about 4,800 | no lost write or wrong read |
| `d0fd2547` | 113 | 1,031 | seven stopped for a section that an atomic had cut, two repeated output with a warning, and one is unexplained |

In that one, ranks with `--data` got the same value from a `fetch_add` before a blackout and after `--resume`. The load makes such calls within sections, and [a resumed job takes those back](2020-the-rest-of-a-cut-section.md) if they
were never unlocked, which the checker does not know. That may be the cause, but the record was not traced. Neither check ran on the last commit.

## What failed

Four designs each broke programs that had worked, and independent tests found that within the hour.

| Fix | What it broke | Outcome |
|---|---|---|
| Preloading every library, so that the loader's cache cannot move them | Inherited `RPATH`s | It stops short of those, so they keep the old bug |
| Leaving unused inherited descriptors alone | The proof of an input that is read by `pread` | Mended |
| Letting others' text wait during `flockfile(stdout)` | Flushed text was overtaken or lost | Undone |
| [Resuming from before a signal](1961-the-checkpoint-from-before-a-signal.md) at any failure | It removed what the signal had asked for | It now takes two like failures, but for SIGINT |
