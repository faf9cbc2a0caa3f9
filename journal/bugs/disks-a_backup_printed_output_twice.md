# A backup printed output twice

- **Found by** a model that tested the disks.
- **Showed as** all that had been printed since the backup, a second time, with status 0.
- **Cause.** Only an output's file that was too short was refused.
- **Fix.** The count of shown bytes is stored with the folder's seal, so a copy is known as such. It is refused if the file has gained more than lockclock's and Slurm's lines. A disk that is rolled back to a snapshot keeps its seal, and is not noticed.
- **Test.** `a_backup_does_not_print_again_what_the_job_has_printed_since`, and `privileged/disks/3_resume_from_a_backup_prints_output_twice_without_a_word`.
