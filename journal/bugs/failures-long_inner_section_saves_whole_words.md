# A dead holder's byte survives, if it shares a word with what a long inner section changed

- **Found by** an independent test of nested sections.
- **Showed as** the title says. A rank moved 5 between two `int`s under an outer lock, counted 5,000 times beside the first under an inner one, unlocked that and was killed. The accounts were 95 and 100.
- **Cause.** An inner section was watched for 2,048 instructions, and its release then took whole words.
- **Fix.** In part: it stays watched for as long as it goes on storing to such a word, at two signals for each use (entry 822). A first such store that comes late is still missed: see `tests/known_bugs/failures/3_long_inner_section_saves_whole_words`.
- **Test.** `nothing_of_a_section_outlives_its_holder_by_a_stray_store_or_a_long_inner_section` in `tests/tests/ranks.rs`.
