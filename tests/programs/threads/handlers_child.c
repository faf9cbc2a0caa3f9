/* A handler starts a child, which writes to a file of a thread that main has never asked anything. The story is what main does meanwhile. */
#include "stories.h"
#include <sys/wait.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t meeting;
static pthread_t first;
static char command[64];
static volatile sig_atomic_t is_done;

static void run_child(int unused) {
    pid_t child = fork();
    if (child == 0) _exit(execl("/bin/bash", "bash", "-c", command, NULL));
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    is_done = 1;
    cue("done");
}

static void *keep_log(void *unused) {
    sprintf(command, "echo note >&%d", creat("log", 0644));
    pthread_mutex_lock(&mutex);
    pthread_barrier_wait(&meeting);
    await_cue("waiting");
    CHECK(is("raise") || pthread_kill(first, SIGUSR1) == 0);
    await_cue("done");
    pthread_mutex_unlock(&mutex);
    if (is("barrier")) pthread_barrier_wait(&meeting);
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    signal(SIGUSR1, run_child);
    first = pthread_self();
    pthread_barrier_init(&meeting, NULL, 2);
    pthread_t keeper = start(keep_log, NULL);
    pthread_barrier_wait(&meeting);
    cue("waiting");
    if (is("raise")) raise(SIGUSR1);
    if (is("mutex")) pthread_mutex_lock(&mutex);
    if (is("barrier")) pthread_barrier_wait(&meeting);
    while (is("computing") && !is_done) {}
    finish(keeper);
    printf("%d\n", is_done);
}
