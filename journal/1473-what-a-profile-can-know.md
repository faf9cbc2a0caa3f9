# What a profile can know

`--profile` reported a speed-up of 10 on 8 cores, and told a user to leave out a machine whose threads had only been dealt the dear end of a loop. It took all time in the program's code for work, and any machine that others waited for as slow.

| Question | Options | Chosen |
|---|---|---|
| What is work | Each thread's processor time, at every mark; or its time less the kernel's count of its waits for a core | The second. The first is a system call in every section, and makes reading a file no work. The node reads `schedstat` with each sample, and shares the waits out among the marks |
| Is a machine slow | Infer it from who is last; or time the same arithmetic on each | Time it: the best of ten tries of 100,000 steps. That sees a slower clock, and not slower memory or narrower vectors, so the advice for uneven work says "seems" |
| One forecast or a range | | A range. One run cannot tell a thread's own pages from those that all need |

## The forecast against runs

Emulated machines with one thread each, `--link 2ms,200M`, `restart`, one run each. The computer had a load of about 100 on 32 cores, so "took" is the wall time less the measured waits for a core, and nodes' own waits swell the faults.
This is a rough check, and none has been made on real machines.

| Program | From | To | Forecast, s | Took, s | Faults, s |
|---|---|---|---|---|---|
| `gradient --shots 16 --batch 16 --samples 350` | 4 | 8 | 11.7 (10.2 to 13.8) | 10.9 | 4.0, then 4.3 |
| | 4 | 16 | 8.6 (6.3 to 12.8) | 10.9 | 4.0, then 5.6 |
| `migrate --frequencies 64 --stack 0` | 4 | 8 | 15.6 (13.8 to 18.0) | 16.1 | 2.9, then 2.9 |
| | 4 | 16 | 11.7 (8.6 to 16.7) | **37.8** | 2.9, then 26.5 |

Those forecasts took faults to shrink with the root of the machines, and at worst to stay. They shrank in no run, so they now stay, and at worst grow with that root. That was chosen from these very runs.
The last row is beyond that range too. Its threads' images lie among each other, so each page gains sharers; how much of it was the load is not known.
