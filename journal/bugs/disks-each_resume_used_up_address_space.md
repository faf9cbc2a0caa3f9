# Each resume used up address space

- **Found by** a model that tested the disks.
- **Showed as** `ENOMEM` at the fourth run of a job with 16 GB of scratch and 64 GB of `--memory`.
- **Cause.** A resume dropped the scratch regions, and never dealt their addresses again.
- **Fix.** The registry keeps those ranges, and deals scratch from them first. A resume also drops the bytes that locks have there.
  To lower the mark of what has been dealt would have been shorter. But after a crash in the middle of a resume one copy may still have the old pages, and a lasting region could then get them. The ranges are instead discarded again at every resume.
- **Test.** `the_addresses_of_scratch_are_dealt_again_zeroed`.
- **Cost.** Format 17, since the same log would otherwise replay to other addresses. What earlier releases have used up stays so.
