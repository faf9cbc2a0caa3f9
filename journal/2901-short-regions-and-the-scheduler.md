# Short regions on posed machines, and where the imaging codes stand

All on virtual machines of 32 EPYC cores that ran nothing else, with the `quick` build, 24 threads and `restart`. *Fast* is six nodes with `--link 100us,1200M`, and *slow* twelve with `2ms,200M`.
Each figure is one run, in seconds from launch to exit. Every digest was the native one.

| Program | Native | Fast | Slow | Largest loss |
|---|---|---|---|---|
| `migrate --frequencies 480 --ramp 1` | 4.4 | 4.4 | 5.5 | none left; [2871](2871-the-gains-on-one-machine.md) lacked the early binding |
| `--stack 3` | 3.9 | 4.0, 4.1 | | its 4 to 7% did not show again |
| `--stack 1 --work 100 --frequencies 4096` | 2.4 to 2.6 | 10.3, then 6.8, 9.0, 9.0 | | a checkpoint of the logs, 1.5 s when one falls in the run; 30 to 75 s in the kernel |
| the same with `-ffast-math` | 2.8 | 4.5, then 4.0 | | the call for each update |
| `gradient --shots 96 --batch 48 --stack 1` | 3.7 to 4.3 | 4.8, 5.0 | 6.6, then 5.8 to 6.2 | first touches, 0.9 s; [stacking](2900-images-under-critical.md) |
| `solver --steps 120` | 4.8 | 6.6, 6.7 | 9.7, 9.8 | four short regions in each step |

"Then" is after rows of updates were logged a run at a time, where half had gone word by word, or after images were posted.
A slow step of `solver` needs 39 ms of arithmetic, five trips and 6 ms for its halos: 55 ms, and it takes 66. Pages that are closed as idle, and the table of traces, still cost about five trips a step.

## A region of 0.3 ms

psvWave's gradient has five regions in a step. A program of its shape, on 850 by 350 cells for 600 steps, takes 1.0 s natively and 6.6 on the fast link. Its messages are right: one trip for a region, and twice the halos' bytes.
But only 12 cores are busy. The rest of the time goes in sleeping and waking.

| | That program | `solver`, fast |
|---|---|---|
| As it is | 6.4 to 7.0 | 6.6, 6.7 |
| Spins of 5 ms; of 50 | 8.7; 12.3 | 6.9; 9.7 |
| No spin is skipped after a failure | 4.8 | |
| That, 5 ms, and no stepping aside | 4.0 | |
| Posed nodes share the cores | 6.5 to 6.7 | 7.1, 7.1 |
| That, and each task comes back to a core of its own | 4.9 | 7.0 |
| That, 5 ms, and no skipping | 4.0, 4.6 | 6.4 |

Longer spins lose because tasks lie on each other's cores, and to step aside by lot finds a busy one when 30 of 32 are.
**Under `restart` each posed node takes the whole machine for its own,** since its warden is a launcher. We found that only when a core for each task had changed nothing for a whole round of runs.
The commit "Share one machine's cores among posed nodes under restart too" mends it, and the next takes that back: alone it took slow `solver` from 9.7 to 9.4 s, but cost the fast one 6%.
The last row is the one to build. It was a prototype, and has not been tried beside other jobs, or on real machines.

## Not built

New files still take two trips each under `restart` ([2791](2791-starting-and-ending-without-turns.md)), which is 2.5 s for PyGRT's 600 at 2 ms.
`shotwem` adds to a shared `progress` with no lock. On 16 nodes that tore the word in one run of two, and the job stopped, so it needs `--races warn`.
