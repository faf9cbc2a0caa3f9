# A handler's write that came late

A random program counted a timer's signals in shared memory and in a thread-local variable. With `--cache 1M --consistency release`, one seed found the shared count a few short in every run. Another seed
stalled in 2 runs of about 30.

Taking options away one at a time left `--cache`. Only with a cache can the answer to a publication take pages back. A lock call goes: compare the private copies, store what is unlocked, publish, acquire. If the handler
wrote to a copy during the publication, and the answer took that copy back, its bytes were set aside as unlocked writes. Nothing stored them until the next lock call.

- If that call came after the section, the old count overwrote those that the handler had made within it.
- If it was a nested lock, the worker asked for the right to write the page, which nobody in a section is given. It asked for ever. A debugger showed the stalled thread in that loop.

An acquire now first stores whatever is set aside. The second seed then passed 85 runs of 85. The first is slow on a crowded machine: it passed in 106 s, and miscounted in none of three runs that were stopped sooner.

Seeds of the simulator have no handlers, which is why it never found this. A story can now store in the middle of a call, and `found.rs` has this one.
