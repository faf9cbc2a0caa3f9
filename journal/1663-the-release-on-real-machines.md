# Release 0.4 on real machines

**The questions.** What do the imaging codes and the four of [1660](1660-four-more-programs.md) gain with this release's defaults? What did [batches](1661-batches-of-posted-updates.md) and [tables](1662-tables-that-are-rewritten.md) gain there?
And is `shotwem`'s slow barrier due to [gathering](1511-gathering.md)? An emulated link has no cost for each packet, so it cannot tell.

One rental of 64 machines ran three sets of 16, a set of 4, and the native jobs side by side. [PERFORMANCE.md](../docs/reference/PERFORMANCE.md) has the runs of `8bf66812`.

## The aims

| On 16 machines | Aim | [Last measured](1580-what-a-shot-of-survey-loses.md#the-runs) | Now | `6645e57a`, once, s |
|---|---|---|---|---|
| `survey` | 14 | 12.5 | 11.9 | 43.0 |
| `gradient` | 10 | 6.9 | 7.9 | 15.7 |
| `migrate` | 9 | 5.3 | 8.6 | 9.0 |
| PyGRT | 8 | 4.3 | 5.0 | 5.9 |
| `shotwem` | 5 | 3.0 | 4.6 | 13.7 |
| Deepwave | 5 | 3.5 | 4.5 | 10.1 |

**Every aim is missed.** No change since the last figures was aimed at these programs, so the difference is probably that of a quieter rental. The aims of PyGRT and Deepwave are for inputs of a minute, and these take half that.
`survey` gains 13.4 times if its native time is scaled from 16 shots on its own median machine. Deepwave gains 6.4 times over its own command, whose batches of 64 took one machine 46 s.

## What the two changes gained

| | `671acc47` | `8bf66812` |
|---|---|---|
| `marchenko` on 16, alternately, s | 59.0; 43.4; 41.2 | 53.2; 39.3; 34.9 |
| GB that its first machine sends | 9.8 | 3.2 |
| `mmc` on 16, s; the first is of another rental | over 90 | 4.7; 5.0; 4.3 |
| `mmc -A 0` on 4 and on 16, s, likewise | over 90; over 60 | 17.9; 7.3 |

Tables gained 4 to 6 s, where we had hoped for 13. `main` still takes 0.4 s or more to publish each iteration, and the threads now wait for the table in their faults. We suspect the 59 MB of results that it clears, which go to their writers as diffs.

## Three surprises

- **Gathering is not what slows `shotwem`.** We guessed that some 20,000 notices and fetches swamped the first machine. A build that left so large an array to `main`'s faults took 14.0, 17.0 and 11.5 s, against 11.1, 14.9 and 11.0, alternately.
  In the last pair the region took as long, and the sum 1.5 s. That is the commit "Gather no interleaved array that comes in very many parts", and the next removes it. The cause is still unknown.
- **`survey --shots 64` under `stop` did not end in 150 s,** where 0.3.0 took 47 to 66. `671acc47` and `--consistency auto` were as slow. A team's barrier waits 18 ms after 1 ms of work, so the job would take about 200 s.
  We take that to be the round which any other team's unlock now calls for, so that promise 4 holds to the letter.
- **beampower ran on one machine of 16,** in 33 to 40 s. It sizes its team by `os.cpu_count()`, which `2f8a0fcc` had made one machine's for Devito's sake. `d71d67ab` mends that.

## The public programs' commands

```
grt greenfn -Mmilrow -D2/0 -N1800/0.05 -R$(seq -s, 1 100) -OGRN -s
shotwem d=d m=m vel=vel wav=wav sx=480 sy=480 fmax=125
mmc --bench dmmc-cube60b -c sse -n 6e6
marchenko file_shot=shots.su file_tinv=direct.su niter=16 hw=8 shift=12 smooth=3 verbose=1 file_green=green.su
sfzomig3 slo=slow.rsf nrmax=4 dtmax=0.0005 tmx=16 tmy=16 --out=image.rsf@ < data.rsf > image.rsf
```

beampower's is one call of `beamform` with its defaults. Deepwave's kernel is called from C, forward and backward, on 240 by 620 cells for 2,400 steps.
