/* One thread fills pages and counts them under one mutex, and the others read both under mutexes of their own.
 * That is a data race, which the order of one machine's stores makes harmless.
 */
#include "common.h"

enum { PAGES = 600, WORDS = 512, BATCH = 12 };

static pthread_mutex_t mutexes[TEAM];
static volatile long filled, pages[PAGES][WORDS];

static void fill(void) {
    for (long page = filled; page < filled + BATCH; page++) pages[page][0] = page + 1;
    filled += BATCH;
}

/* It looks at every page, so as to have old copies of those that are yet to be filled. */
static void read_all(void) {
    for (long page = 0; page < PAGES; page++) {
        long known = filled, value = pages[page][0];
        CHECK(page >= known || value == page + 1);
    }
}

static void *work(void *argument) {
    long me = (long)argument;
    for (int is_done = 0; !is_done;) {
        pthread_mutex_lock(&mutexes[me]);
        me == 0 ? fill() : read_all();
        is_done = filled == PAGES;
        pthread_mutex_unlock(&mutexes[me]);
    }
    return NULL;
}

/* A thread that waits with a mutex held must not keep the others from theirs. */
int main(void) {
    pthread_mutex_t outer = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&outer);
    team(work);
    pthread_mutex_unlock(&outer);
    printf("%ld pages\n", filled);
}
