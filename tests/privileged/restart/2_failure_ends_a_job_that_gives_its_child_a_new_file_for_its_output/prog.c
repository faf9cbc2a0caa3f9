#include "common.h"
#include <spawn.h>
#include <sys/wait.h>

/* As Python's subprocess.run(tool, stdout=open("shot.su", "w")) does. */
int main(int argc, char **argv) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    if (IS_CONTROL) posix_spawn_file_actions_addopen(&actions, 1, "/dev/null", O_WRONLY, 0);
    else posix_spawn_file_actions_adddup2(&actions, open("shot.su", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), 1);
    /* No checkpoint is taken while this child runs. */
    char script[200], *words[] = {"sh", "-c", script, 0};
    sprintf(script, "%s echo traces; echo at child >&2; until [ -e child.cue ]; do sleep 0.05; done", IS_CONTROL ? "exec >shot.su;" : "");
    pid_t child;
    NEED(!posix_spawnp(&child, "sh", &actions, 0, words, environ) && waitpid(child, 0, 0) == child);
    struct stat status;
    NEED(!stat("shot.su", &status));
    ANSWER(status.st_size == 7, "the file has %ld bytes", status.st_size);
}
