/* Rank 0 stores a word and tells rank 1 by a named pipe. In the control they also meet at a barrier. */
#include "common.h"

int main(int argc, char **argv) {
    volatile long *word = lockclock_region("word", sizeof *word);
    int is_writer = lockclock_rank() == 0, pipe = open("pipe", O_RDWR);
    char byte = *word;
    lockclock_barrier();
    if (is_writer) *word = 42;
    if (IS_CONTROL) lockclock_barrier();
    NEED((is_writer ? write(pipe, &byte, 1) : read(pipe, &byte, 1)) == 1);
    if (!is_writer) ANSWER(*word == 42, "the word is %ld", *word);
    lockclock_barrier();
}
