# Release 0.4 against earlier versions

Four release builds took three turns each, on a virtual machine of 32 AMD EPYC cores that ran nothing else: the first version (`fc1533c`), 0.3.0 (`9e87268f`), 0.3.1 (`46954ceb`) and 0.4 (`6645e57a`).
Each has its own defaults, unless its column says otherwise. The yardsticks were built with `-O3 -march=native -ffp-contract=off`, by `lockclock cc` for 0.4 and by `cc` for the others.
Every run is shown. Each that ended gave the native digest, or passed its own check.

```sh
export OMP_NUM_THREADS=16
run="timeout 18 lockclock run --nodes 4 --workers-per-node 4 --link 2ms,200M --"
$run survey --threads 16 --shots 8 --steps 600
$run gradient --shots 64 --batch 32 --samples 450
$run migrate --frequencies 256
$run solver --planes 258 --side 160 --steps 100
$run wave --threads 16 --planes 2048 --steps 150
lockclock bench records --on-failure continue --workers 64 --skew 0 --nodes 8 --seconds 3 --link 2ms,200M
lockclock bench hot --workers 500 --nodes 8 --seconds 3 --link 2ms,200M
```

The first version has no `--link`, no `--workers-per-node` and no OpenMP. So it ran over loopback, and compares only with the last column.

| | Native | 0.3.0 | 0.3.0, `restart` | 0.3.1 | **0.4** | First, no link | 0.4, no link |
|---|---|---|---|---|---|---|---|
| `survey`, s from launch to exit | 3.15; 3.39; 3.50 | 15.67; 15.84; 15.33 | 3.66; 3.61; 3.01 | all over 18 | 3.41; 3.26; 3.22 | all over 18 | 3.01; 3.00; 2.90 |
| `gradient`, s | 2.80; 2.78; 2.39 | 3.39; 3.18; 3.16 | 3.37; 3.12; 3.22 | all over 18 | 3.31; 3.15; 3.04 | refused | 2.70; 2.77; 2.43 |
| `migrate`, s | 2.97; 3.32; 3.25 | 7.16; 8.08; 7.66 | 7.42; 7.66; 7.32 | all over 18 | 3.88; 3.66; 3.25 | refused | 3.89; 2.82; 2.44 |
| `solver`, s | 2.55; 2.27; 2.67 | 5.41; 5.44; 5.37 | 5.28; 5.38; 5.35 | all over 18 | 5.67; 5.57; 5.68 | refused | 3.40; 3.48; 3.47 |
| `wave`, s | 1.83; 2.17; 1.95 | 3.22; 3.36; 3.43 | 3.31; 3.32; 3.39 | 6.56; 6.62; 6.63 | 3.65; 3.85; 3.88 | 9.67; 9.84; 9.79 | 2.06; 2.31; 1.95 |
| `records`, sections a second | | 12,764; 12,756; 12,856 | | 12,685; 12,618; 12,806 | 12,455; 12,340; 12,414 | 135,173; 144,954; 130,607 | 127,193; 112,322; 123,449 |
| `hot`, sections a second | | 11,840; 10,592; 11,968 | | 11,168; 9,728; 11,264 | 9,973; 8,381; 10,155 | 8,672; 8,331; 8,832 | 18,560; 16,021; 17,685 |

By the medians:

- `migrate` takes half as long as in 0.3.0.
- `survey` and `gradient` are over five times as fast as in 0.3.1, but **that only wins back the speed of 0.3.0** with `restart`, whose ranges overlap theirs.
- **0.4 is slower than 0.3.0 in every run of the rest.** `solver` takes 6% longer than it did with `restart`, and `wave` 16%. `records` makes 3% fewer sections, and `hot` 16% fewer.
- Beside the first version, `wave` is 4.8 times as fast, partly since its threads now stay together, and `hot` twice. `records` makes 9% fewer sections.

The causes of those losses were not looked for. These jobs are short, so start and exit count for about a tenth of each.

## The trial before

One turn of `375eb69b` tried the script, on a host that was busy: the machine's cores waited 38 s for it over loopback and 275 s with the link, and about 1 s in each turn above.

| 0.3.0 with `restart` for the programs / `375eb69b` | `survey` | `gradient` | `migrate` | `solver` | `wave` | `records` | `hot` |
|---|---|---|---|---|---|---|---|
| Loopback | 3.57 / 3.16 | 2.73 / 2.84 | 6.39 / 3.33 | 3.25 / 3.69 | 2.35 / 2.36 | 88,475 / 110,140 | 19,297 / 15,078 |
| With the link | 3.74 / 3.62 | 3.37 / 3.68 | 8.36 / 3.68 | 5.64 / 10.00 | 3.79 / 5.94 | 3,678 / 4,895 | 2,293 / 1,342 |
