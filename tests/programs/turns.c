// Ranks take turns to write a line: to descriptor 3, or with an argument to the end of the file of that name.
//
// Rank 0 awaits `saved` after the first round, and then opens a pipe, which puts later checkpoints off. It awaits `killed`
// after the second.
#include <fcntl.h>
#include <lockclock.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char *name) {
    fprintf(stderr, "awaiting %s\n", name);
    while (access(name, F_OK)) usleep(10000);
}

int main(int count, char **arguments) {
    for (int round = 0, ends[2]; round < 3; round++) {
        for (int turn = 0; turn < lockclock_ranks(); turn++) {
            if (turn == lockclock_rank()) {
                int file = count > 1 ? open(arguments[1], O_WRONLY | O_CREAT | O_APPEND, 0666) : dup(3);
                if (dprintf(file, "%d%d\n", round, turn) < 0 || close(file)) return 1;
            }
            lockclock_barrier();
        }
        if (lockclock_rank() == 0 && round < 2) await(round ? "killed" : "saved");
        if (lockclock_rank() == 0 && round == 0 && (pipe(ends) || close(ends[1]))) return 1;
        lockclock_barrier();
    }
    return 0;
}
