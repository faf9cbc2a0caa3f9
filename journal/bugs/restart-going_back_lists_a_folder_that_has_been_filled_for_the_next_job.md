# Going back lists the input folder again after files have been added for the next job, and takes those in

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. A job that was started on two shots stacked three, and exited with 0.
- **Cause.** Only files that were opened were recorded.
- **Fix.** The warden records a worker's first listings of a folder, and after going back has what others have added left out of them ([930](../930-inputs-by-name-and-by-listing.md)). A file that was looked for in vain is still not noticed, and has a case of its own.
- **Test.** `a_folder_is_listed_again_without_what_has_been_added` in `tests/tests/restart.rs`.
