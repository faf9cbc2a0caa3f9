/* A mutex on a stack that no other thread can reach yet, met after mutexes that lie beside their data. */
#include "common.h"

enum { SECTIONS = 16 };

struct counter {
    pthread_mutex_t mutex;
    long count;
};

static void count(struct counter *counter) {
    for (int i = 0; i < SECTIONS; i++) {
        CHECK(pthread_mutex_lock(&counter->mutex) == 0);
        counter->count++;
        CHECK(pthread_mutex_unlock(&counter->mutex) == 0);
    }
}

static void *count_again(void *counter) {
    count(counter);
    return NULL;
}

/* Each is a new lock, on a page of its own. */
static struct spaced {
    _Alignas(4096) struct counter counter;
} globals[TEAM + 1];

static void *body(void *number) {
    struct counter own[SECTIONS];
    for (int i = 0; i < SECTIONS; i++) {
        own[i] = (struct counter){PTHREAD_MUTEX_INITIALIZER, i};
        count(&globals[(long)number].counter);
        count(&own[i]);
    }
    finish(start(count_again, &own[0]));
    for (int i = 0; i < SECTIONS; i++) CHECK(own[i].count == i + SECTIONS * (i ? 1 : 2));
    return NULL;
}

int main(void) {
    body((void *)TEAM);
    team(body);
    puts("counted");
}
