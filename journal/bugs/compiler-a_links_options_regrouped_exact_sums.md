# With `-flto`, the link's `-ffast-math` regrouped the sums of a file without it

- **Found by** a model that tested the wrappers.
- **Showed as** a sum that no native run gives.
- **Cause.** The wrapper read the options of `lto1`, but each function keeps those of its file.
- **Fix.** What GCC compiles during a link is never regrouped.
- **Test.** `the_options_of_a_link_regroup_no_sums`.
- **Cost.** With `-flto -ffast-math`, floats are posted in order, as without `-ffast-math`.
