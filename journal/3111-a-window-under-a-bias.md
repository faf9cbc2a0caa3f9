# A window under a bias

## The problem

One of about 3,500 fresh seeds of the ledgers loaded a wrong byte. A worker had a window on a page, and a bias on its record's lock. Another node published a store to that page. The worker took its lock again without asking, and read the old byte in the window.

An acquire must show every publication that has ended, so a notice revokes the biases of the workers that have been *granted* its page. A window is never granted, and [stays open through a biased acquire](2730-windows.md).
Any chain of locks, barriers, atomics or pipes makes the reader ask its node, and so closes the window. It takes an order that goes by none of those. No real program was seen to fail.

## Options

| Option | Outcome |
|---|---|
| Close windows at every acquire | Not built. Each section of a private lock among packed ones would ask its node |
| Take the pages that linger with a worker for its windows | Not built. They are forgotten at its next request outside a section, though the window stays |
| Note each block's windows, and revoke their workers' biases when the page stops being valid | Chosen. A note may outlast its window, which costs one needless revocation |
| The same when the node itself publishes, since it gets no notice of that | Built, and dropped. No story could catch its planted bug: such a publication already revokes every bias. The story is kept |

The first stories passed with the bug planted. Old debts brought notices of their own, and a miss on one row had the next row's token asked for ahead, which ended the bias.
