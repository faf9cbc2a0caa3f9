/* Each kind of mutex, spin locks and semaphores, among the globals, in the heap and on main's stack. */
#include "common.h"
#include <semaphore.h>

static pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP, *checking;
static pthread_spinlock_t *spin;
static sem_t turn, ping, pong;
static long counts[4], message;

static void *count(void *unused) {
    for (int i = 0; i < 100; i++) {
        pthread_mutex_lock(&recursive);
        CHECK(pthread_mutex_lock(&recursive) == 0);
        counts[0]++;
        pthread_mutex_unlock(&recursive);
        counts[0]++;
        pthread_mutex_unlock(&recursive);

        CHECK(pthread_mutex_unlock(checking) == EPERM);
        pthread_mutex_lock(checking);
        CHECK(pthread_mutex_lock(checking) == EDEADLK);
        counts[1]++;
        pthread_mutex_unlock(checking);

        if (pthread_spin_trylock(spin) != 0) pthread_spin_lock(spin);
        counts[2]++;
        pthread_spin_unlock(spin);

        sem_wait(&turn);
        counts[3]++;
        sem_post(&turn);
    }
    return unused;
}

static void *answer(void *unused) {
    for (int i = 0; i < 50; i++) sem_wait(&ping), message *= 2, sem_post(&pong);
    return unused;
}

static void *end_holding(void *mutex) { return (void *)(long)pthread_mutex_lock(mutex); }

int main(void) {
    pthread_spinlock_t on_stack;
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
    pthread_mutex_init(checking = malloc(sizeof *checking), &attributes);
    pthread_spin_init(spin = &on_stack, PTHREAD_PROCESS_PRIVATE);
    sem_init(&turn, 0, 1);
    team(count);
    printf("%ld %ld %ld %ld\n", counts[0], counts[1], counts[2], counts[3]);

    sem_init(&ping, 0, 0);
    sem_init(&pong, 0, 0);
    pthread_t thread = start(answer, NULL);
    for (int i = 0; i < 50; i++) message++, sem_post(&ping), sem_wait(&pong);
    finish(thread);
    printf("message %ld\n", message);

    pthread_mutex_t forsaken = PTHREAD_MUTEX_INITIALIZER;
    finish(start(end_holding, &forsaken));
    CHECK(pthread_mutex_trylock(&forsaken) == EBUSY);
    CHECK(pthread_mutex_unlock(&forsaken) == 0 && pthread_mutex_trylock(&forsaken) == 0);

    int value;
    struct timespec soon = after_ms(CLOCK_REALTIME, 10);
    CHECK(sem_trywait(&ping) == -1 && errno == EAGAIN);
    CHECK(sem_timedwait(&ping, &soon) == -1 && errno == ETIMEDOUT);
    CHECK(sem_getvalue(&turn, &value) == 0 && value == 1 && sem_destroy(&turn) == 0);
    return 0;
}
