/* A thread runs a command for each of three shots, and skips a shot whose command fails. The command cleans up at SIGTERM. */
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static int run(char *command) {
    posix_spawnattr_t attributes;
    sigset_t none;
    sigemptyset(&none);
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setsigmask(&attributes, &none);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
    int child, status;
    if (posix_spawn(&child, "/bin/sh", NULL, &attributes, (char *[]){"sh", "-c", command, NULL}, __environ)) return -1;
    return waitpid(child, &status, 0) == child ? status : -1;
}

static void *convert(void *blocks) {
    sigset_t all;
    sigfillset(&all);
    if (blocks) pthread_sigmask(SIG_BLOCK, &all, NULL);
    for (int shot = 0; shot < 3; shot++) {
        int status = run("trap 'rm -f part; exit 1' INT TERM; sleep 0.7 && :");
        printf("shot %d %s\n", shot, status ? "is unreadable, and skipped" : "converted");
        usleep(200000);
    }
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t thread;
    pthread_create(&thread, NULL, convert, strcmp(arguments[1], "blocks") ? NULL : &thread);
    return pthread_join(thread, NULL);
}
