# An emulated store whose mask is in a vector wrote zeroes where it should write nothing

- **Found by** comparing random code on windows with its native run, in the 2,149th program.
- **Cause.** The decoder calls `vmaskmovps` and its three kin a store of all their bytes. So the emulator, which also serves instructions beside held-back bytes, stored its whole blank buffer.
- **Fix.** Those four count as conditional stores, there and where an instruction names its bytes.
- **Test.** `runtime::windows::tests::a_masked_store_across_two_windows_leaves_the_other_elements`.
