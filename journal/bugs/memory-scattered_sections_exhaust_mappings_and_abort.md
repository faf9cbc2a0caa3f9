# Sections all over a table used up the kernel's mappings

- **Found by** an independent test of the memory model.
- **Showed as** a panic after about 185,000 pages.
- **Cause.** Neighbouring pages that had been replaced counted as one mapping, but Linux does not join two that were written while apart.
- **Fix.** Each place where a replacement began counts until all pages are shed.
- **Test.** `sections_all_over_a_table_do_not_use_up_the_kernels_mappings` in `tests/tests/threads/memory.rs`.
