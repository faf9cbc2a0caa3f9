/* Tells on standard error of each SIGHUP, SIGINT, SIGTERM and SIGUSR1, until there is a file called "stop". Then it counts the first three.
   With "thread" another thread installs the handler while main waits for it, and with "once" a second signal finds none. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#endif

static volatile sig_atomic_t counts[NSIG];
static pthread_barrier_t end;
static int flags;

static void take(int signal) { counts[signal]++, (void)!write(2, "asked\n", 6); }

static void *serve(void *unused) {
    struct sigaction action = {.sa_handler = take, .sa_flags = flags};
    sigaction(SIGHUP, &action, NULL), sigaction(SIGINT, &action, NULL), sigaction(SIGTERM, &action, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = take}, NULL);
    fputs("ready\n", stderr);
    while (access("stop", F_OK)) usleep(10000);
    usleep(200000);    /* for a duplicate to show */
    return unused;
}

static void *idle(void *unused) {
    pthread_barrier_wait(&end);
    return unused;
}

int main(int count, char **words) {
    pthread_t threads[3];
    const char *manner = count > 1 ? words[1] : "";
    flags = strcmp(manner, "once") ? 0 : SA_RESETHAND;
#ifdef RANKS
    lockclock_barrier();
    serve(NULL);
    lockclock_barrier();
#else
    pthread_barrier_init(&end, NULL, 3);
    for (int index = 0; index < 2; index++) pthread_create(&threads[index], NULL, idle, NULL);
    if (strcmp(manner, "thread")) serve(NULL);
    else pthread_create(&threads[2], NULL, serve, NULL), pthread_join(threads[2], NULL);
    idle(NULL);
    for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
#endif
    printf("%d %d %d\n", counts[SIGHUP], counts[SIGINT], counts[SIGTERM]);
}
