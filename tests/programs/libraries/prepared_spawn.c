/* `main` prepares how a child is to be started, and a thread adds to that, starts it and tidies up. */
#include "../threads/common.h"
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

static posix_spawn_file_actions_t actions;

static void *spawn(void *unused) {
    pid_t child;
    int status;
    for (int file = 10; file < 20; file++) CHECK(posix_spawn_file_actions_adddup2(&actions, 0, file) == 0);
    CHECK(posix_spawnp(&child, "sh", &actions, NULL, (char *[]){"sh", "-c", "pwd; head -c 3 | wc -c", NULL}, environ) == 0);
    CHECK(waitpid(child, &status, 0) == child && status == 0 && posix_spawn_file_actions_destroy(&actions) == 0);
    return unused;
}

int main(void) {
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 0, "/dev/zero", O_RDONLY, 0);
    posix_spawn_file_actions_addchdir_np(&actions, "/");
    finish(start(spawn, NULL));
}
