/* A signal's handler interrupts a thread that is asking for a mutex, while another thread of its rank is in a section. */
#include "check.h"
#include <semaphore.h>
#include <signal.h>

static struct {
    pthread_mutex_t firsts, seconds, wanted;
    sem_t posted;
} *shared;
static sem_t is_asking, is_taken, has_handled;
static _Atomic int is_over;

static void await(sem_t *event) {
    while (sem_wait(event)) EQUAL(errno, EINTR);
}

static void set_up(void (*handler)(int)) {
    shared = region("shared", sizeof *shared);
    OK(sem_init(&is_asking, 0, 0) || sem_init(&is_taken, 0, 0) || sem_init(&has_handled, 0, 0));
    signal(SIGUSR1, handler);
}

static void post(int number) {
    (void)number;
    OK(sem_post(&shared->posted));
    OK(sem_post(&has_handled));
}

static void *keep_trying(void *unused) {
    while (!is_over) {
        OK(sem_post(&is_asking));
        if (!pthread_mutex_trylock(&shared->wanted)) OK(pthread_mutex_unlock(&shared->wanted));
    }
    return unused;
}

static void a_handler_posts_during_a_try(void) {
    pthread_t second;
    set_up(post);
    OK(pthread_create(&second, NULL, keep_trying, NULL));
    for (int round = 0; round < 40; round++) {
        OK(pthread_mutex_lock(&shared->firsts));
        while (!sem_trywait(&is_asking)) {}
        await(&is_asking);
        usleep(10 * round);
        OK(pthread_kill(second, SIGUSR1));
        OK(pthread_mutex_lock(&shared->wanted));
        OK(pthread_mutex_unlock(&shared->wanted));
        OK(pthread_mutex_unlock(&shared->firsts));
        await(&has_handled);
    }
    is_over = 1;
    OK(pthread_join(second, NULL));
}

static void post_and_stay(int number) {
    post(number);
    await(&is_taken);
}

static void *ask(void *unused) {
    OK(pthread_mutex_trylock(&shared->seconds));
    OK(sem_post(&is_asking));
    OK(pthread_mutex_lock(&shared->wanted));
    OK(pthread_mutex_unlock(&shared->wanted));
    OK(pthread_mutex_unlock(&shared->seconds));
    return unused;
}

/* The sleeps only make it likely that the second thread is waiting. Any order must end well. */
static void a_handler_posts_while_two_threads_wait(void) {
    pthread_t second;
    set_up(post_and_stay);
    if (rank == 0) OK(pthread_mutex_lock(&shared->wanted));
    BARRIER();
    if (rank == 0) {
        await(&shared->posted);
        OK(pthread_mutex_unlock(&shared->wanted));
        return;
    }
    OK(pthread_mutex_lock(&shared->firsts));
    OK(pthread_create(&second, NULL, ask, NULL));
    await(&is_asking);
    usleep(25000);
    OK(pthread_kill(second, SIGUSR1));
    await(&has_handled);
    OK(pthread_mutex_lock(&shared->wanted));
    OK(sem_post(&is_taken));
    usleep(100000);
    OK(pthread_mutex_unlock(&shared->wanted));
    OK(pthread_mutex_unlock(&shared->firsts));
    OK(pthread_join(second, NULL));
}

MAIN(CASE(a_handler_posts_during_a_try), CASE(a_handler_posts_while_two_threads_wait))
