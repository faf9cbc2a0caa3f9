# `msync` could leave a thread's own store out of the file

- **Found by** `a_byte_that_is_synced_within_a_section_stays_in_the_file`, which began to fail once pages were watched.
- **Showed as** a byte that the file lacked after `msync`, in a thread whose neighbour on its node had just saved an earlier byte of that page.
- **Cause.** A page was compared with its twin by `memcmp`. That finds the first byte that differs, reads it again, and returns the difference. If another thread's store
  has made it agree meanwhile, that is 0, and the rest is not looked at. A watched page takes microseconds for each instruction, so this became common.
- **Fix.** The page is compared by words, each of which is read once.
- **Test.** That one, in `tests/tests/threads.rs`.
