/* `main` starts a team, and then sets up a barrier for as many as it has got. One has died by then. Another thread is a watchdog. */
#include "common.h"

static pthread_barrier_t halfway;
static sem_t ready, finished;

static void *work(void *is_killed) {
    if (is_killed) die();
    sem_wait(&ready);
    return (void *)(long)pthread_barrier_wait(&halfway);
}

static void *watch(void *unused) {
    int is_late = sem_timedwait(&finished, &(struct timespec){time(0) + 25});
    ANSWER(!is_late, "the survivors have %s the barrier within 25 s", is_late ? "not left" : "left");
    exit(0);
}

int main(int argc, char **argv) {
    lockclock_handles_deaths();
    sem_init(&ready, 0, 0), sem_init(&finished, 0, 0);
    if (IS_CONTROL) pthread_barrier_init(&halfway, 0, 3);
    pthread_t watchdog = spawn(watch, 0), team[3];
    for (int i = 0; i < 3; i++) team[i] = spawn(work, i == 0);
    /* This only fixes the order of events. */
    NEED(pthread_join(team[0], 0) == EOWNERDEAD);
    if (!IS_CONTROL) pthread_barrier_init(&halfway, 0, 3);
    for (int i = 0; i < 3; i++) sem_post(&ready);
    NEED(join(team[1]) == EOWNERDEAD && join(team[2]) == EOWNERDEAD);
    sem_post(&finished);
    join(watchdog);
}
