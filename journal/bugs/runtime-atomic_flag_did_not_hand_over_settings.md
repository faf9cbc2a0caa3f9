# An atomic flag did not hand over the format of `std::cout`

- **Found by** an independent test of the runtime.
- **Showed as** 1500.12 in the place of 1500.123456789.
- **Cause.** After an interrupt a thread followed only the settings that need no word to libc.
- **Fix.** The first atomic load of marked code after an interrupt follows all of them.
- **Test.** `marked_atomics::a_flag_hands_settings_over`.
