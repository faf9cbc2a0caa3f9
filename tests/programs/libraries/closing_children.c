#define _GNU_SOURCE
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static int done;

int main(void) {
#pragma omp parallel for schedule(static, 1)
    for (int shot = 0; shot < 60; shot++) {
        posix_spawn_file_actions_t actions;
        posix_spawn_file_actions_init(&actions);
        posix_spawn_file_actions_addclosefrom_np(&actions, 3);
        int child, status = -1;
        if (!posix_spawnp(&child, "true", &actions, 0, (char *[]){"true", 0}, environ)) waitpid(child, &status, 0);
        posix_spawn_file_actions_destroy(&actions);
#pragma omp critical
        done += status == 0;
    }
    printf("%s %d children succeeded\n", done == 60 ? "RIGHT" : "WRONG", done);
}
