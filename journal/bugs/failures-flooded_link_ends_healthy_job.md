# A healthy machine was lost, because the job flooded its link

- **Found by** an independent test of machines' failures.
- **Showed as** "lost some machines for 31 s", and after a first mend as a drop after 90 s.
- **Cause.** The job's bulk filled a queue of 16 s, in which the voters' answers waited. That counted as being cut off. And for seconds only TCP's repeats came out of it, so that nothing excused the machine.
- **Fix.** A link keeps only as much bulk on its way as its path carries in a quarter of a second. A machine's patience starts again whenever bulk arrives, and its excuse lasts as long as the last answer took ([890](../890-keeping-the-queue-short.md)).
- **Test.** `bulk_keeps_no_long_queue_before_a_narrow_path_and_speeds_up_when_that_widens` in `crates/protocol/src/transport/tests.rs`. `a_machine_does_not_give_up_while_bulk_still_reaches_it` and
  `a_flooded_machine_is_kept_while_only_repeats_come_out_of_its_queue` in `crates/protocol/src/membership/tests/stories.rs`.
