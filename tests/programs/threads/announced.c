/* A team on one node publishes a saved word with its barrier. Another mutex then announces that to a thread which
   has never had the page. The announcement lies on the same page, so the grant of that mutex brings it. */
#include "common.h"

enum { PAGES = 12, APART = 40960, STEPS = 3 };

struct news { long word, is_announced; };

static pthread_mutex_t mutexes[2][64];
static pthread_barrier_t pair, all;
static long *area;

static void publish(struct news *news, int is_writer) {
    for (int step = 1; step <= STEPS; step++) {
        if (is_writer) {
            pthread_mutex_lock(mutexes[0]);
            news->word = step;
            pthread_mutex_unlock(mutexes[0]);
        }
        pthread_barrier_wait(&pair);
    }
    if (is_writer) {
        pthread_mutex_lock(mutexes[1]);
        news->is_announced = 1;
        pthread_mutex_unlock(mutexes[1]);
    }
}

static void await(const struct news *news) {
    for (int has_heard = 0; !has_heard;) {
        usleep(4000);
        pthread_mutex_lock(mutexes[1]);
        has_heard = news->is_announced;
        CHECK(!has_heard || news->word == STEPS);
        pthread_mutex_unlock(mutexes[1]);
    }
}

static void *work(void *number) {
    for (long page = 1; page <= PAGES; page++) {
        struct news *news = (struct news *)(area + page * APART);
        if ((long)number < 2) publish(news, (long)number);
        else await(news);
        pthread_barrier_wait(&all);
    }
    return NULL;
}

int main(void) {
    area = calloc((PAGES + 1) * APART, sizeof *area);
    pthread_barrier_init(&pair, NULL, 2);
    pthread_barrier_init(&all, NULL, 3);
    pthread_t second = start(work, (void *)1), third = start(work, (void *)2);
    work(0);
    finish(second), finish(third);
}
