# A rank's reading thread tore an inner section

- **Found by** a model that tested failures.
- **Showed as** counters of 70 after a rank's death, if its second thread had been reading a constant on their page.
- **Cause.** A watched page is present for one instruction, and then for all threads. The holder's stores in that time were not seen. A guarded copy was also writable for a moment as it was made, and as it was dropped.
- **Fix.** In a rank with several threads such a page is readable and never writable. The runtime makes each store itself.
- **Test.** `tests/privileged/failures/1_saved_inner_section_is_torn_if_another_thread_of_its_rank_reads_that_page`.
- **Cost.** None was measured, and loads are now free there. A store that the emulator refuses, such as a scatter, is still stepped. Another thread's store to that page during that one instruction is found only by comparing.
