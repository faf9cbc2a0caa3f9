# What a thread wrote through a link to `/dev/stdout` missed `main`'s redirection, or came out of order

- **Found by** an independent test of the change to pipes.
- **Showed as** lines that were missing from the file of a `freopen`, with status 0. Through a link to `/dev/stdin`, a thread had the same fault.
- **Cause.** Only the literal names were opened in `main`'s process. Through a link the kernel gave the thread the stream of its own.
- **Fix.** If an `open` or `fopen` has given a thread one of those, the links are followed, and the name that they lead to is opened instead. It costs a thread up to four `fstat`s for each file that it opens.
- **Test.** `a_threads_link_to_a_standard_stream_means_mains` in `tests/tests/threads/output_file.rs`.
