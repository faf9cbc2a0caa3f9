# Fresh huge pages

## The problem

The same build ran `records --nodes 8 --workers 64` at 200,000 sections a second right after another run, and at half that
on a machine that had been idle for a few seconds. In the slow runs one wait in a hundred took 4 ms.

## A wrong guess

4 ms is a time slice, so the scheduler was blamed, here and in [07](07-waking.md). But binding the nodes made it worse, and
`/proc/PID/schedstat` showed them neither running nor waiting for a core: of 15 s they ran 10.5 and waited 0.1.

With mimalloc's huge pages off they ran 14.1 s, and the rate was a steady 150,000. This machine hands free memory back to its host.
The missing time comes to about 20 ms for each 2 MB that a node's heap grew. Every worker soon asks that node for something, so
the whole job stands still for each.

## Tried

Runs of 3 s, each after 4 s of rest, in thousands of sections a second:

| | |
|---|---|
| huge pages, where the machine happened to have warm ones | 211, 233 |
| huge pages, cold | 159, 162, 152, 150, 152 |
| small pages, with libc's heap | 157 |
| a scout thread touches the next 3 huge pages first | 192, 182 |
| the next 8 | 179 |

Small pages have no stalls, but lose a quarter for good. The scout (`cli/src/heap/scout.rs`) keeps the huge ones, for
about 12 MB more in a node whose heap has grown. The first 0.3 s are still slow, at 110 to 130. Tokens are now boxed,
so that their table does not double by many megabytes at once, ahead of any scout.

The command's own ranks also had mimalloc, and so 6 to 8 MB of huge pages each. They now have libc's heap, as any Rust program does.
