# Handwritten assembly passed as marked once a plain `ld -r` had joined it to a marked object

- **Found by** an independent test of libraries.
- **Showed as** a program that the doctor called marked.
- **Cause.** Joined objects were counted by the sources and compilers that they name, and this one named none.
- **Fix.** Each object has a note with the bytes and the strong symbols of its code. One that has more of both than its notes allow is unknown. Nameless assembly with only weak symbols is still missed.
- **Test.** `a_partial_link_hides_none` in `tests/tests/compiler/verdicts.rs`.
