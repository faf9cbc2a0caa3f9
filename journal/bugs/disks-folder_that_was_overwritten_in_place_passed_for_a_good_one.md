# A folder that was overwritten in place passed for a good one

- **Found by** varying the case of a copied folder.
- **Showed as** an old value after `--resume`, with the other copy lost.
- **Cause.** Its files had kept their births.
- **Fix.** Their times of change count too ([3022](../3022-silent-clauses.md)).
- **Test.** The privileged case `disks/3_folder_that_is_rolled_back_in_place_after_a_kill_is_taken_for_a_good_one`.
