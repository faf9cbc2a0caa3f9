# Keeping the queue short

[66](66-flooded-is-not-dead.md) excused a machine while bulk reached it, and left the queue to TCP. Behind a link of 4 Mbit/s with a queue of 8 MB, that was not enough: three senders filled it to 15 s.
TCP then sent much of it again, and for over a second nothing came out but repeats, which no node sees. Connections also ran out of their 3 s, and could not be opened again.

| | Runs in which the machine was lost |
|---|---|
| Before | 3 of 6 |
| The excuse lasts for as long as the voters' last answer took | 2 of 16 |
| And each link narrows its window when its bulk is slow | 0 of 24 |

Each bulk segment knows how many bytes were on their way with it. When it is acknowledged, that gives the path's rate, and the window becomes what the path carries in 250 ms and two round trips, between 32 KB and the old 2.5 MB.
A fast segment never narrows it, so a clear network is as before. In that case the queue now peaks at about 4 s, from the first windows, and settles under 1 s.

## What it costs

After a pause or a broken connection a link takes two or three round trips to widen again. A flooded machine that then turns deaf is dropped later, by up to twice its queue's length.

## What is left

Many senders at the narrowest window can still fill a deep queue. The excuses cover that.
