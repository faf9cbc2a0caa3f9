# 1820. Ranks get `release` by default

Under `auto`, a rank cleared a buffer that another had filled under a different lock. It still saw zeroes there, so its twin showed no change, and its section saved nothing. The program had no race.

No comparison can mend that. A section that stores zeroes over those zeroes and one that leaves them alone end with the same page, and the first must win where the second must not disturb its neighbour.
So either each store is seen, or the twin is fresh. A twin that has all that happened before it is what `release` gives.

| Option | Verdict |
|---|---|
| Bind every page that a section has stored to | Not built. It overwrites the neighbours |
| Have the compiler wrapper record stores | Not built. It would miss `memset`, Rust and NumPy |
| Tell the acquirer which pages other locks have changed, and trap only there | Not built. Packed records and reused buffers make that every page |
| Trap every store of a section, as [inner sections](921-a-ranks-threads-and-long-sections.md) do | Built, and it passed the case. But a store took over 30 µs with the lock held. It cannot see a rank's other threads, which may use the page during a step. And a buffer that is cleared with no lock, or is added to, is still wrong |
| Make `release` the default | **Chosen** |

Three runs of each, in turn, with three ranks under `--link 100us,1200M`. They are of the `quick` profile at a load of 60 to 75 on 32 cores, so only the bytes and the large ratios mean much.

| | `auto` | `auto`, each store trapped | `release` |
|---|---|---|---|
| packed `records`: sections a second | 1,132; 1,189; 2,535 | 1,193; 1,307; 2,007 | 634; 1,055; 849 |
| bytes a section | 950 | 990 | 2,360 |
| spread `records`: sections a second | 1,084; 3,679; 2,025 | 891; 2,296; 1,649 | 673; 727; 642 |
| bytes a section | 970 | 990 | 2,110 |
| `scatter`: sections a second | 829; 3,733; 2,229 | 1,587; 1,639; 1,435 | 456; 453; 423 |
| bytes a section | 1,010 | 1,020 | 2,150 |
| adding to a tile of 256 KB: ms a section | 13; 14; 16 | 637; 524; 578 | 17; 17; 20 |

**The price** is that the brief's protocol must now be asked for, by `--consistency auto`. Under `release` a change of mutex waits for a write-back, and so for every node that has those pages.
`bench` and the recording ranks of `chaos` keep `auto`, since each of their mutexes guards only its own data.
