/* Signals that a program sends to itself, and what its handlers do. */
#include "common.h"
#include <semaphore.h>
#include <signal.h>
#include <spawn.h>
#include <sys/time.h>
#include <sys/wait.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static volatile sig_atomic_t *reason, count, seen;
static sem_t handled;

static void note(int signal) { count++, sem_post(&handled); }
static void read_reason(int signal) { seen = *reason, sem_post(&handled); }

static void *send_and_wait(void *signal) {
    CHECK(kill(getpid(), (long)signal) == 0);
    while (sem_wait(&handled)) {}
    return NULL;
}

/* The runtime itself uses these three. */
static void traps(void) {
    for (long i = 0, signals[] = {SIGSEGV, SIGBUS, SIGSYS}; i < 3; i++) {
        signal(signals[i], note);
        finish(start(send_and_wait, (void *)signals[i]));
        printf("%d\n", count);
    }
}

static void *report(void *unused) {
    pthread_mutex_lock(&mutex);
    *reason = 42;
    send_and_wait((void *)SIGUSR1);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static void in_section(void) {
    reason = calloc(1, 1 << 16);
    signal(SIGUSR1, read_reason);
    finish(start(report, NULL));
    printf("%d\n", seen);
}

static void *start_script(void *child) {
    char *words[] = {"sh", "-c", "trap '' HUP; until rm joined 2>/dev/null; do sleep 0.05; done; kill -HUP 0;"
                                 "until rm handled 2>/dev/null; do sleep 0.05; done; kill -TERM $PPID", NULL};
    CHECK(posix_spawn(child, "/bin/sh", NULL, NULL, words, environ) == 0);
    return NULL;
}

static void note_last(int signal) { seen = 1; }

/* A second SIGHUP would be passed on before the SIGTERM. It must run in a group of its own. */
static void to_group(void) {
    pid_t child;
    signal(SIGHUP, note), signal(SIGTERM, note_last);
    finish(start(start_script, &child));
    fclose(fopen("joined", "w"));
    while (!count) usleep(1000);
    fclose(fopen("handled", "w"));
    while (!seen) usleep(1000);
    waitpid(child, NULL, 0);
    printf("%d\n", count);
}

static void start_child(int signal) {
    if (count == 20) return;
    count++;
    if (!fork()) execl("/bin/true", "true", NULL), _exit(1);
}

/* Most ticks come while a line is being written. */
static void forks(void) {
    signal(SIGALRM, start_child);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
    for (long line = 0; count < 20; line++) printf("%ld\n", line), fflush(stdout);
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    while (wait(NULL) > 0) {}
}

int main(int argc, char **argv) {
#define STORY(name) (!strcmp(argv[1], #name) ? name() : (void)0)
    CHECK(argc == 2 && sem_init(&handled, 0, 0) == 0);
    STORY(traps), STORY(in_section), STORY(to_group), STORY(forks);
}
