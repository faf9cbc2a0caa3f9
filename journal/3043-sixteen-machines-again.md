# Sixteen machines again

## The question

After [the first runs](3040-first-runs-on-sixteen-machines.md), images under `critical` are posted, needless bindings are gone, and miniBUDE is accepted. What do the same programs gain now, by default, and what do `shotwem` and `greenfn`?

## The method

That of the first runs, with `e96f9f889`, no option but for `shotwem`'s `--races warn`, and three rounds, the first with `--profile`. `shotwem`, `greenfn` and miniBUDE gave their native answers. The yardsticks passed their own checks, with the digests of the first runs.

This rental was noisier. **Two machines had half of their time stolen, and were replaced after one round,** which is the last column. In three rounds more, most runs still had a machine with 10 to 25% stolen.
Native times are of the median machine before that: `survey --shots 4` 8.1 s, `gradient --shots 64` 14.5 and `migrate --frequencies 128` 5.4, multiplied.

| Program | Native, s | Jobs, s | Speed-up; aim | In 3040 | With two starved machines, s |
|---|---|---|---|---|---|
| `survey --shots 256` | 517 | 48.7, 49.1, 51.2 | 10.5; 13 | 9.8 | 60.0 |
| `gradient --shots 512` | 116 | 14.1, 15.6, 17.2 | 7.4; 11 | 7.9 | 33.8, with a drain |
| with `--stack 1` | 116 | 21.6, 21.7, 23.2 | 5.3 | 4.6 | 36.4 |
| `migrate --frequencies 1024 --stack 0` | 44 | 20.5, 10.3, 13.2 | **3.3**; 10 | 4.7 | 22.7 |
| `--stack 2` | 44 | 6.5, 5.3, 6.4 | 6.8; 10 | 5.0 | 6.1 |
| `--stack 3` | 44 | 7.1, 6.1, 6.3 | 6.9; 10 | 5.6 | 12.9 |
| `solver` | 49 | 31.1, 21.7, 29.9 | **1.6**; 2.5 | 2.2 | 41.8, with a drain |
| `shotwem`, 2,048 by 400, 511 frequencies | 64 | 11.9, 10.7, 12.6 | 5.4; 6 | | 14.8 |
| `greenfn`, 2,049 frequencies, 600 files | 93 | 35.4, 36.3, 53.8 | 2.6; 8 | | 63.8 |
| miniBUDE | 28 | 5.1, 4.7, 6.3 | 5.6 | refused | 7.9 |

**Every aim is missed.** The other three untuned programs were not run again, since nothing was done for them.

## What to take next

1. **`migrate --stack 0` has a cliff at five seconds.** If its region lasts longer, posted counts are applied for the sake of time, each by an atomic that publishes the threads' interleaved images.
   On 8 emulated machines a region of 12 s makes 220,000 faults and sends 700 MB, where one of 3 s makes 1,500 and sends 45. `1db6b96b` does the same, and its first run had only just escaped.
2. **`greenfn`** spends 11 s in `main` alone as it ends, on its files, and 9 s on faults in interleaved spectra.
3. **Short jobs** lose 2 s at their end in about half of the runs, and a checkpoint of 340 MB of interleaved pages pauses one for 3 s.
4. **`solver`** follows its noisiest machine: steps took 89 or 137 ms. Whether it has also become slower cannot be told from two rentals.
5. Posted images cut `gradient --stack 1`'s loss to stacking from 9.1 s to 2.9, and the noise took most of that back.
