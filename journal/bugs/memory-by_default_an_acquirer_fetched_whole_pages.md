# By default an acquirer fetched whole pages

Under `release`, each change of mutex wrote the last one's bytes back, and every other node fetched their page again. A section that changed one word sent 1,200 bytes, where `auto` sent 500.

Bytes are now bound to their lock, and move with its token alone ([2710](../2710-debts-and-bindings.md)). The same program sends under 700, with the cost of binding. `tests/tests/bindings.rs` keeps that.
