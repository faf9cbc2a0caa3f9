# 1380. Counting libraries as libc does

[Entry 892](892-a-library-that-begins-anew.md) began a closed library anew only if its load was one simple file. Five kinds of plugin kept their old globals without a word.

| Option | Result |
|---|---|
| Stop the job when such a plugin is loaded again | Not built. It would strike programs whose plugins have no state, which ran rightly |
| Really unload | Not built. Every worker's loader would have to forget the file at the same moment |
| Count each file, and close those that libc would unload | Chosen. One rule replaces the five exceptions |

A file stays open while it has a handle or a living thread-local object, or while an open file was linked with it or is bound to one of its symbols. That graph is worked out at `dlclose`, so Python's hundreds of imports compare no symbols.
A lazy binding counts although it may not have been made yet. The file then stays, which POSIX allows.

**Thread-local data** is reset by an RPC to each process that has any. To reset it at each thread's next synchronisation would have put a check into every lock.

**libgfortran** is private to each process, so it can begin anew only before there are threads. Its first values are taken after its constructor has run. That is enough, since what the constructor allocates is kept in `.bss`, which is zeroed.
With threads, a plugin that opens units or draws random numbers stops the job when it is loaded again.

**Wrong at first.** Destructors were ordered by `DT_NEEDED` alone. A comparison with the native run showed that libc orders them by bindings too.

**Left.** A closed global library still offers its symbols, so a use of one stops the job.
