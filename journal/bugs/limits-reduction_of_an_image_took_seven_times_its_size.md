# The reduction of an image took seven times its size in each thread

- **Found by** a model that tested the limits.
- **Showed as** status 70, out of memory, for twelve images of 128 MB on three machines of 2 GB.
- **Cause.** The merge was posted as one section, which was copied to the log, to a parcel and to each applier.
- **Fix.** It is applied in [rounds](../3460-a-large-reduction-in-rounds.md).
- **Test.** `privileged/limits/2_reduction_of_an_image_takes_seven_times_its_size_in_each_thread`, and `a_large_array_is_reduced_in_little_memory_and_without_the_lock`.
