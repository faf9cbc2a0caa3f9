# Four versions in turn

The first version, 0.3.0, 0.4.0 and this release (`991078e0`) were built with full link-time optimisation, and ran in turn, in three rounds, on one virtual machine of 32 EPYC cores. Each cell has the rounds in order. Every answer was right.

**The first two rounds were disturbed.** The machine's cores waited for their host for 616, 195 and 33 s in the three rounds, which each lasted about four minutes. So the third is the one to compare, and it is a single run.

## Saved sections

Thousands a second, over 3 s after 2 s of warming, with `--nodes 8 --on-failure continue --consistency release`. Redis ran for 5 s, with 12 shards and a replica of each.

| | Redis | `fc1533c` under `auto` | `fc1533c` | `9e87268f` | `d0c2060c` | 0.5.0 |
|---|---|---|---|---|---|---|
| `records --workers 64 --skew 0.5` | 73, 71, 74 | 122, 112, 119 | 33, 44, 37 | 25, 33, 27 | 16, 14, 26 | **49, 48, 146** |
| its bytes for a section, in the third round | | 1,190 | 3,670 | 4,520 | 4,570 | 1,370 |
| `hot --workers 500` | not run | not run | 2.7, 6.0, 9.0 | 1.7, 10.4, 12.4 | 3.8, 6.7, 11.3 | **1.8, 19.2, 38.9** |

`auto` was the first version's default, and gives some race-free programs wrong answers. Most of the gain in `records` only wins back that rate, now with POSIX's ordering.

Because of the disturbance, some of those ran again, in turn, on a fresh machine. Its cores waited 26, 32 and 6 s, in rounds of 36 s.

| | Redis | `fc1533c` under `auto` | `d0c2060c` | 0.5.0 |
|---|---|---|---|---|
| `records` | 70, 65, 79 | 97, 99, 135 | not run | **136, 131, 155** |
| `hot` | not run | not run | 9.1, 8.7, 10.2 | **31.8, 30.8, 34.2** |

That is 1.9 to 2.0 times this Redis, which has made 87,000 to 91,000 on other days. The aim of 180,000 is missed, and that of 27,400 for `hot` is met.
The two runs under 50,000 are put down to the host, since 0.4.0 ran just before each, and was slow too. But it lost half, and this release two thirds. Whether [reserved cores](2732-a-busy-nodes-cores.md) suffer more from stolen time was not looked into.

## Imaging

Seconds from launch to exit, with `--on-failure restart --link 2ms,200M`, and at most 25 s. `survey` has four nodes of four threads, and the others twelve of two. The programs have `-O3 -march=native`, and each version's own wrapper; 0.3.0 has none.
0.3.0 ran under `auto`, its default and its fastest, and the later two under `release`. The first version has neither `restart` nor `--link`. [`migrate`](2754-the-limits-of-migrate-and-gradient.md) is not in the repository.

| | Native | `fc1533c` | `9e87268f` | `d0c2060c` | 0.5.0 |
|---|---|---|---|---|---|
| `survey --threads 16 --shots 8` | 5.6, 7.0, 5.4 | – | 7.3, 5.5, 5.2 | 20.2, 11.3, 9.3 | 13.3, 5.9, 5.4 |
| `migrate --frequencies 480 --stack 0` | 12.4, 5.9, 5.0 | – | 23.4, 19.2, 21.7 | 21.6, over 25, 20.7 | 6.6, 5.6, 4.9 |
| the same with `--stack 3` | 4.2, 3.8, 3.5 | – | 4.2, 4.2, 4.1 | 4.5, 4.4, 4.6 | 5.1, 4.6, 4.4 |
| `gradient --shots 96 --batch 48 --stack 1` | 4.6, 4.9, 3.7 | – | 7.2, 7.2, 6.0 | 8.0, 6.8, 6.3 | 7.0, 6.8, 5.7 |
| `solver --steps 120` | 5.2, 5.4, 4.7 | – | 10.4, 9.1, 9.5 | 23.3, 20.6, 19.2 | 11.2, 9.7, 9.2 |

- `migrate --stack 0` is about four times faster than in either earlier release, and `gradient` about 5% faster than in 0.3.0.
- `survey` and `solver` only win back 0.3.0's speed, now under `release`.
- **`migrate --stack 3` is slower than in 0.3.0** in every round, by 8 to 20%.
- `survey` took 3.8 to 4.8 s natively [on other days](2871-the-gains-on-one-machine.md), so this table does not show that it is within 1.25 times native.
