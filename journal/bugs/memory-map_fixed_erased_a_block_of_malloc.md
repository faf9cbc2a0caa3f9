# `MAP_FIXED` erased a block of `malloc`

- **Showed as** zeroes in a block of over 256 MB, or as a stop of a program that mapped within its own block.
- **Cause.** Mappings and `malloc` took turns at the same addresses.
- **Fix.** [They share none](../2670-mappings-have-their-own-addresses.md).
- **Test.** `malloc_never_deals_a_range_that_has_been_unmapped`, and the two cases `memory/3_map_fixed_*`.
