/* Rank 0 stores a word, and has `touch` make the file for which rank 1 waits. The control uses `posix_spawnp` for `fork`. */
#include "common.h"
#include <spawn.h>
#include <sys/wait.h>

int main(int argc, char **argv) {
    long *word = lockclock_region("word", sizeof *word);
    char name[32], *touch[] = {"touch", name, 0};
    int stale = 0;
    for (int round = 1; round <= 10; round++) {
        lockclock_barrier();
        sprintf(name, "stored-%d", round);
        if (lockclock_rank() == 0) {
            *word = round;
            if (IS_CONTROL) NEED(!posix_spawnp(0, *touch, 0, 0, touch, environ));
            else if (!fork()) execvp(*touch, touch), _exit(1);
            NEED(wait(0) > 0);
            while (!access(name, F_OK)) usleep(1000);
        } else {
            while (access(name, F_OK)) usleep(1000);
            stale += *word != round;
            *word = 0;
            unlink(name);
        }
    }
    ANSWER(!stale, "%d of 10 words were old", stale);
}
