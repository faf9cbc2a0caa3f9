/* One thread fills pages and counts them under one mutex, and the others read both under mutexes of their own.
 * That is a data race, which the order of one machine's stores makes harmless.
 */
#include "counted_pages.h"

static pthread_mutex_t mutexes[TEAM];

static void *work(void *argument) {
    long me = (long)argument;
    for (int is_done = 0; !is_done;) {
        pthread_mutex_lock(&mutexes[me]);
        me == 0 ? fill_batch() : read_all();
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
