# A section that followed its word was taken for blind

- **Showed as** `critical cursor = table[cursor]` reading an entry that the section before had not published, with status 0.
- **Fix.** Every address in a blind section must be known without the word, and only moves and sums may touch it ([1452](../1452-sections-that-only-count.md)).
- **Tests.** `a_section_that_follows_the_word_that_it_changes_sees_what_that_leads_to` in `tests/tests/openmp.rs`.
