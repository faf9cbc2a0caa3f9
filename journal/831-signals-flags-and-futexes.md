# Signals, flags and futexes between threads

## What a plain store hands over

A thread gives up what it holds back, such as its output and its settings, when it synchronises. A release store and an acquire load are no calls, so neither side did.

To do so whenever [ordered stores](742-ordered-stores.md) are shown would not be safe, since that happens at any system call or fault, in the middle of libc. So in a program that polls, each call that prints ends by taking
its text out of libc's buffer, and that is sent before the stores are shown. The parts of one line that two threads print at once can now mix, as they can on one machine.
To send at the end of each call was tried first, and costs a round trip for each line: `sort` then did not end in 300 s.
Output that passes through no call of stdio, such as that of `putc_unlocked` or of an unsynchronised `std::cout`, still waits for the next.

The reader follows only what needs no word to libc: the directory, the mask and the environment. The rest, such as the locale, still needs a call by which it synchronises.

## Signals of a thread's timers and children

They are pending in that thread's process. Once it has asked for any, a thread of the runtime's looks there every 100 ms, and sends those that stay blocked to `main`'s process, where all others are taken from.
It sends nothing otherwise, or no deadlock would ever be reported.

## Futexes

To say how many it has woken, a wake needs a count of the waiters, and the word's lock has no room for one. It is in a table, whose locks now serve futexes in the place of the words' own.
Three threads that take 300 turns at Rust's `Condvar`, 1 ms apart, took 36 s where they had taken 30, in one run each on a loaded machine. With the table's lock inside the word's they took 1.6 times as long.

## Not mended

- **`MAP_FIXED` over a range that has been unmapped.** Mappings and blocks come from the same classes, and the classes fill their addresses. To keep the last few mappings back would pass the case and leave the bug.
  The cure is a second set of classes, with a way to take one block out of any worker's stock. [That came later](bugs/memory-map_fixed_overwrites_malloc_block.md), for the worker's own stock.
- **An OpenMP task that waits for a later one.** Every task runs at once in the thread that makes it, which OpenMP allows. To defer them needs a queue that the team shares, and stacks that siblings can reach. It was not built.
