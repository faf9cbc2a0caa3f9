# Wrong answers of memory that are left, and why

**Two atomic stores to one word can be torn.** A release store or `omp atomic write` is a plain move, and a diff has only the bytes that changed. Take a word of zeroes. In one program
two threads store 255 and 131072 to it. In another, one stores the *byte* 255 at its first address, and one the byte 2 at its third. Each node's page and twin are the same in both programs, and so are the diffs.
The first must end with one of the two numbers, and the second with both bytes, since neighbours never disturb each other. So no rule on diffs is right for both. Only the width of each store tells them apart, and to learn
that, every store to a page that several nodes write would have to trap. What diffs do allow is done: each byte has one winner everywhere (`page/user/rivals.rs`).

**A count that is read under another mutex can be seen before its items.** The program has a data race. A section has private copies of the pages that it writes, and reads others from the image, which a
neighbour's unlock changes with no fault. To keep those in step, a section would have to copy every page that it reads, and refresh all its copies at each new one. That was not tried.

**`MAP_FIXED` over an unmapped range can overwrite a block.** Mappings are blocks of the heap, whose class an address tells. Keeping them apart needs a second set of classes and stocks, and was not tried.

**`mprotect` is ignored when the handler lies in a library.** Fortran's and Python's runtimes install such handlers only to print a trace, so stopping for every one would strike programs that work. To honour
the protection needs it in every worker. Not tried.

**A program that is linked with tcmalloc crashes.** Refusing its `__sbrk`, so that it would take memory by `mmap` and the fault could be explained, changed nothing.
It needs an `operator new` of ours.

**A program that calls `__libc_malloc`, or finds a function by `dlvsym(RTLD_NEXT)`, gets libc's own.** The runtime reaches libc's heap by that same name, and a search from the caller's place cannot be followed by a look at its result. Not tried.
