# Libraries where we had our own, checks on them, and the cost of a build

**The benchmark's histogram** was a `BTreeMap` of rounded microseconds. `hdrhistogram` records a value in 5 ns against
that map's 44 ns (best of 200 batches, values spread over 20 ms), so it replaced ours. What remains is the form in which
tallies are sent: the buckets that are not empty.

A node's waits were already recorded with `hdrhistogram`. They travel, and appear in `--report`, as such a list of
buckets, and the few lines that add two lists and find a quantile stay: `top` subtracts one list from another and must
put up with a count that has gone down, which the library takes for an error.

**`lockclock metrics`** wrote Prometheus's text format by hand. It now uses `prometheus-client`, with the same names and
labels. That is no shorter, because the library expects to do the counting itself and we hand it finished counts, but
escaping and suffixes are no longer ours to get wrong. It runs once for each scrape, so its speed was not measured.

**Advisories.** The RustSec database could not be reached when this was written, so these three were found by reading
`Cargo.lock`, their numbers are from memory, and `make advisories` has not yet been run. There may be others.

| Crate | Advisory | What was done |
|---|---|---|
| `atomic-polyfill` | RUSTSEC-2023-0089, unmaintained | gone: it came with a default feature of `postcard` that we do not use |
| `protobuf` 2 | RUSTSEC-2024-0437, deep nesting overflows the stack | kept, for `raft`. It parses only packets that opened, and a holder of the key can stop the job anyway |
| `fxhash` | RUSTSEC-2025-0057, unmaintained | kept, for `raft`, which hashes only node ids with it |

`make lint` needs no database. It checks licences and sources, and that these crates come in by no other way.
Where `cargo-deny` is missing, CI builds it unoptimised, which takes two minutes of processor time.

**`make demo` from a fresh clone,** with the crates already downloaded. One run of each, one after the other, on 32 cores at
load averages of 41 to 67:

| | By the clock | Of that, building | Processor time |
|---|---|---|---|
| fc1533c: everything, with link-time optimisation | 243 s | 204 s | 759 s |
| the command and the library alone, without it | 114 s | 61 s | 723 s |

The wait is halved because link-time optimisation ran on one core. The work is hardly less, so a machine of few cores
should expect to gain little; that was not measured. In further runs the demonstration itself took 220 to 290 s of
processor time, and the build 480 s, of which `protocol` is the largest part with 70.

On an idle machine of 32 cores, one run of each gave 196 s for fc1533c and 76 s for 755ba90, of which building was 170 s and 48 s. Processor
time was 717 s and 704 s. By then the demonstration was the OpenMP program that restarts.
