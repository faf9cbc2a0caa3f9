# zarr puts off every checkpoint

- **Found by** an independent test of libraries.
- **Showed as** no checkpoint after a script's first use of zarr.
- **Cause.** Its `asyncio` loop keeps an epoll set and a pair of sockets open, and another thread waits in that set by an RPC.
- **Fix.** A checkpoint keeps such a set, and a pair that is idle and has both its ends in one process. A request for a pause ends that RPC, which is made again.
- **Test.** `revival::an_event_loop_is_saved_unless_a_byte_is_on_its_way`.
