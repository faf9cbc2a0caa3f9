# One socket for a machine's output, not a pipe for each worker

**Problem.** Output must come in whole lines, although libc cuts a buffered stream anywhere. It should also come in the
order written: a threads program that prints, joins a thread that prints, and prints again must give what it gives
natively.

**Tried.** Two processes took turns to print the numbers up to 20,000, each passing the turn after its write, and one
reader collected them with `epoll`. Three runs on a loaded machine:

| | Lines out of place |
|---|---|
| a pipe for each writer | 18,138; 7,296; 6,654 |
| one Unix stream socket for both | 0; 0; 0 |

One shared pipe would keep the order too, but cannot say whose bytes are whose, so it cannot join halves of lines or
tag them. A socket with `SO_PASSCRED` never merges two writers' bytes in one read, and names the writer. It also takes
one descriptor and not one for each worker, and the node never touches the output at all.

**What it costs.** Linux refuses to open a socket by name, so `/dev/stdout` cannot be opened in a worker. Order is kept
only within a machine.
