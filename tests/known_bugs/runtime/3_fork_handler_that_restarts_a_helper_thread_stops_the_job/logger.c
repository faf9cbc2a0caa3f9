#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

static void *helper(void *unused) { return 0; }

/* As a library does whose background thread a child would lack. */
static void restart_helper(void) {
#ifndef CONTROL
    pthread_t thread;
    pthread_create(&thread, 0, helper, 0);
#endif
}

static void *run_command(void *unused) {
    pid_t child = fork();
    if (!child) execlp("echo", "echo", "done", (char *)0), _exit(1);
    waitpid(child, 0, 0);
    return 0;
}

int main(void) {
    pthread_t thread;
    pthread_atfork(0, 0, restart_helper);
    pthread_create(&thread, 0, run_command, 0);
    return pthread_join(thread, 0);
}
