# 3003. Each thread has its own MKL

Six threads that each called MKL's `dgesv` 2,000 times had not ended after 90 s, for 0.1 s natively. Its allocator's spin locks and counters were shared, and the job was strict.

Each thread now has its own globals of MKL, as of OpenBLAS. That job takes 5 s at a load of 65, with 41 sections in all, and is not strict.
The design is that of entry 1622 in `da73aad4`, which no release had. It rejected sharing the globals and replacing only the allocator: MKL fills tables lazily behind plain loads, so the job would stay strict.

## Why it may be trusted

MKL has no sources. For that entry the machine code of 2025.3's core, sequential, AVX2 and VML libraries was searched for locked instructions and calls of its lock, and most of those functions were judged by name. That search was not repeated.

- Locked instructions lie in the allocator, the tables of generated code and of random streams, and the barriers of its own teams.
- A plan has a spin lock, which `mkl_serv_unlock` gives up by a plain store. Threads may share a plan, so those three functions are ours.
- A plan needs a global that only a commit sets. So each thread makes a small plan before it first uses one.

## What differs from that entry

| Then | Now | Why |
|---|---|---|
| Every job had four `MKL_` variables in its environment | MKL's own import of `getenv` is rebound | Children, and jobs without MKL, see nothing |
| A setting went to other threads by `setenv` | It lies in a shared record, which that `getenv` reads | The same |
| A setting made through `dlsym` stayed with its thread, and gave a wrong sum | `dlsym` gives the stand-ins | `ctypes` is how Python sets them |

The first form of the last recursed without end: `libmkl_rt` finds the next layer's function of the same name by `dlsym`. So only a name's first definition is replaced.

## What it costs

MKL's own threads are not spread, with GNU's layer or Intel's, although their interface [is served](3000-llvms-openmp.md). They wait for each other by plain loads, and look for their work in globals. A large `dgemm` that `main` calls uses one core.
