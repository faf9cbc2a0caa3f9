/* Rank 0 stores a word under a mutex and tells rank 1 by a named pipe. In the control it unlocks first. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t mutex; long word; } *shared = lockclock_region("shared", sizeof *shared);
    int is_writer = lockclock_rank() == 0, pipe = open("pipe", O_RDWR);
    char byte = shared->word;
    lockclock_barrier();
    if (is_writer) LOCK(&shared->mutex), shared->word = 42;
    if (is_writer && IS_CONTROL) UNLOCK(&shared->mutex);
    NEED((is_writer ? write(pipe, &byte, 1) : read(pipe, &byte, 1)) == 1);
    if (!is_writer) ANSWER(shared->word == 42, "the word is %ld", shared->word), cue("read");
    await("read");
}
