/* A program and its helper take turns, through pipes, at adding to a counter in a file that both have mapped. */
#include "common.h"
#include <spawn.h>
#include <sys/wait.h>
enum { TURNS = 2, BYTES = 257 << 20 };
int main(int argc, char **argv) {
    int is_helper = argc > 1 && !strcmp(argv[1], "helper"), file = open("counter", O_RDWR | O_CREAT | (is_helper ? 0 : O_TRUNC), 0600);
    NEED(file >= 0 && !ftruncate(file, BYTES));
    long *counter = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), kept;
    NEED(counter != MAP_FAILED);
    char turn = 0;
    if (is_helper) {
        while (read(0, &turn, 1) == 1) ++*counter, write(1, &turn, 1);
        return 0;
    }
    int there[2], back[2];
    pid_t helper;
    posix_spawn_file_actions_t actions;
    NEED(!pipe2(there, O_CLOEXEC) && !pipe2(back, O_CLOEXEC));
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, there[0], 0);
    posix_spawn_file_actions_adddup2(&actions, back[1], 1);
    NEED(!posix_spawn(&helper, argv[0], &actions, 0, (char *[]){argv[0], "helper", 0}, environ));
    for (int i = 0; i < TURNS; i++) {
        ++*counter;
        if (IS_CONTROL) msync(counter, BYTES, MS_ASYNC);
        NEED(write(there[1], &turn, 1) == 1 && read(back[0], &turn, 1) == 1);
        if (IS_CONTROL) msync(counter, BYTES, MS_ASYNC | MS_INVALIDATE);
    }
    close(there[1]), waitpid(helper, 0, 0), munmap(counter, BYTES);
    NEED(pread(file, &kept, sizeof kept, 0) == sizeof kept);
    ANSWER(kept == 2 * TURNS, "the file has %ld of %d additions", kept, 2 * TURNS);
}
