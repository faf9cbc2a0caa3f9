# Pages that many locks share

[Tags](1400-tags.md) cost nothing while a page has one lock. A pull takes three round trips, and two programs make many: `survey`, whose neighbouring patches share pages of the image and one page of counters,
and `threads_records`, with a dozen locks to a page. Without its counters, overlapping `survey` waited for 1,172 round trips where it waited for 2,689 with them. So most pulls were of that one page.

The figures are `--report`'s, from single runs on four emulated nodes with `--link 2ms,200M --run-ahead`. The load was 60 to 100, so no seconds are given, and round trips vary by up to 60% from run to run.

| Change | Program | Without it | With it | `auto` |
|---|---|---|---|---|
| A token expires only the tags that are older than its last release | `survey --threads 16 --area 128 --shots 16 --steps 10`: round trips | 2,689. With none of these three changes: 1,724; 2,390; 2,799 | 1,635; 1,676; 1,686 | 876 |
| A barrier retires its worker's tags | `survey --threads 8 --area 192 --shots 24 --steps 10`: round trips; messages | 1,395; 184,000 | 772; 223,000 | 514; 72,000 |
| | `survey --threads 16 --shots 8 --steps 200 --passes 10` | 822; 276,000 | 839; 606,000 | 488; 195,000 |
| A token's last release is written through to a page that has been pulled | `threads_records 16 20000 0 6`: bytes; messages a section | 2,569; 14.2 | 2,003; 9.7 | 943; 4.6 |

Retiring only once in a token's stay halved the messages of the third row, to 302,000. But it made 999 and 958 round trips in the second and third, so it was taken out again.
It is `c227cf17`, and `96f878bc` removes it.

The time of a token's last release was at first unsafe. A word that comes by a pipe or a file carries no Lamport time, and could go on by a barrier to a node that still trusted tokens' times.
A node that has heard such a word now warns each node before it sends anything else, and both take every synchronisation to follow everything.

## What is met, and what is not

| Aim | `release` | `auto` | |
|---|---|---|---|
| `survey --threads 16 --shots 8 --steps 200`: bytes a section; round trips | 1,052; 177 | 1,070; 147 | bytes met. It sends twice the messages |
| Overlapping `survey`, and `--passes 10`, within 30% | 1.9 and 1.7 times the round trips | | missed, by that count |
| `one_record --threads 16 --own 1 --locks 4 --sections 20000`: round trips | 99 | 97 | met |
| `threads_records 500 1 0 5 outside` under `stop`: sections | 3,102 | 2,544 | met |
| `threads_scatter --threads 16 --sections 500`: bytes a section | 1,314 | 1,222 | met |
| `threads_records` under 2 KB a section, on 4 nodes and on 16 | 2,003; 5,132 | 943; 1,159 | missed |

The last cannot be met by whole pages. A node that opens a page fetches every record that has changed since it last had it, and with more nodes that is all twelve.
It needs a byte mask in each tag, and the emulation of accesses that miss those bytes. That would also end the pulls of `survey`'s counters.

A lock with 500 waiting threads kept its memory flat for a minute under `stop`, before tags. A growth from 260 to 509 MB that was seen in a run of half an hour has not been reproduced or explained.
