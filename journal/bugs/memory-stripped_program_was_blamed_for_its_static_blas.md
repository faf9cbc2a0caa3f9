# A stripped program was blamed for the flags of its static BLAS

- **Found by** reading.
- **Showed as** a warning of a race on "a global that has no symbol", with a stand-in for the archive.
- **Cause.** The two flags were told from the program's globals only by their symbols.
- **Fix.** A stripped file that has trusted code has all its globals overlooked ([2550](../2550-what-race-detection-left-unexplained.md)).
- **Test.** `the_reference_blas_is_trusted_without_an_option_however_it_is_linked`.
