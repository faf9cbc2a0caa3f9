/* A client holds its session's mutex, leaves dead frames on its stack, and has a server fill a buffer that lies on those. The server
   stores zeroes too, and reads its reply again. With "unlocked" it does so under no mutex. Later requests bring data of their own. */
#include "common.h"
#include <semaphore.h>

enum { WORDS = 300, REQUESTS = 3 };

static pthread_mutex_t session = PTHREAD_MUTEX_INITIALIZER, queue = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static sem_t done;
static int is_unlocked;
static volatile long *pending;

static void fill(volatile long *reply, long request) {
    for (long i = 0; i < WORDS; i++) reply[i] = i % 3 * request;
    for (long i = 0; i < WORDS; i++) CHECK(reply[i] == i % 3 * request);
}

static volatile long *take(void) {
    while (!pending) pthread_cond_wait(&changed, &queue);
    volatile long *taken = pending;
    pending = NULL;
    return taken;
}

static void *serve(void *unused) {
    for (long request = 1; request <= REQUESTS; request++) {
        pthread_mutex_lock(&queue);
        volatile long *reply = take();
        if (!is_unlocked) fill(reply, request);
        pthread_mutex_unlock(&queue);
        if (is_unlocked) fill(reply, request);
        sem_post(&done);
    }
    pthread_mutex_lock(&queue);
    volatile long *data = take();
    pthread_mutex_unlock(&queue);
    printf("%ld\n", data[1]);
    return unused;
}

static void give(volatile long *buffer) {
    pthread_mutex_lock(&queue);
    pending = buffer;
    pthread_cond_broadcast(&changed);
    pthread_mutex_unlock(&queue);
}

static __attribute__((noinline)) void litter(void) {
    volatile long frame[2 * WORDS];
    for (int i = 0; i < 2 * WORDS; i++) frame[i] = -1;
    (void)frame;
}

static __attribute__((noinline)) void ask(pthread_t *server) {
    volatile long reply[WORDS];
    long sum = 0;
    give(reply), sem_wait(&done);
    for (int i = 0; i < WORDS; i++) sum += reply[i];
    printf("%ld\n", sum);
    if (!server) return;
    /* The server has overwritten these bytes once, and must now wait for them. */
    reply[1] = -1;
    give(reply);
    usleep(200000);
    pthread_mutex_unlock(&session);
    finish(*server);
}

static void *request(void *unused) {
    pthread_t server = start(serve, NULL);
    pthread_mutex_lock(&session);
    for (int i = 1; i <= REQUESTS; i++) litter(), ask(i == REQUESTS ? &server : NULL);
    return unused;
}

int main(int count, char **arguments) {
    handle_deaths();
    is_unlocked = count > 1 && !strcmp(arguments[1], "unlocked");
    sem_init(&done, 0, 0);
    finish(start(request, NULL));
    return 0;
}
