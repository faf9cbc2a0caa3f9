# No write is confirmed before it is made

Two shortcuts told a thread that a write to another thread's file had succeeded while it was still on its way. A series of `write`s was [sent ahead](243-writes-sent-ahead.md),
and a proxy [gathered](422-preloads-shortcuts-again.md) up to 1 MB of a `FILE`'s. Both rested on the argument that no other thread could know of those writes until this one synchronised.
That left out a crash, an `exit` or `fflush` in another thread, a signal, and the error that the call should have given. Each lost data with status 0.

Both are gone. A call on another thread's descriptor or stream returns with the result that it had there. The pieces of one `fprintf` still go together.

**Cost.** One round trip for each call that writes, even `fputc`. Entry 243 measured writes of 64 KB at under a tenth of the link's rate without the shortcut. Here `write_series records`,
2 ms apart, took 3.3 s where it took 1.1, on a crowded machine. A thread that writes much should open the file itself, or make large calls.

**Rejected:** keeping the proxy's buffer, and having `fflush`, `fclose` and `exit` collect from every proxy. It would mend the losses at exit, but a write would still not have its own error.

**What stays.** A thread's unfinished line of standard output is still held back, since lines that are printed in pieces are promised whole. It is now sent at every unlock, before a wait for
an event, and at [every ending](721-one-ending.md). If it cannot be written, the next `fflush` or `fclose` says so.
