/* One thread fills pages and counts them under its own mutex. It tells each reader while it holds that reader's mutex
 * too, and the readers load the count under theirs alone. That is a data race, which the order of one machine's stores
 * makes harmless. GNU sort merges in this way.
 */
#include "counted_pages.h"

static pthread_mutex_t mutexes[TEAM], queue;
static pthread_cond_t told;
static int is_told[TEAM], ends[2];

static void tell(long reader) {
    pthread_mutex_lock(&mutexes[reader]);
    pthread_mutex_lock(&queue);
    is_told[reader] = 1;
    pthread_cond_broadcast(&told);
    pthread_mutex_unlock(&queue);
    pthread_mutex_unlock(&mutexes[reader]);
}

static void fill(void) {
    long batch = filled / BATCH;
    fill_batch();
    if (batch + 1 < TEAM) tell(batch + 1);
    else pthread_cond_signal(&told);
}

static void *work(void *argument) {
    long me = (long)argument;
    pthread_mutex_lock(&queue);
    while (me != 0 && !is_told[me]) pthread_cond_wait(&told, &queue);
    pthread_mutex_unlock(&queue);
    for (int is_done = 0; !is_done;) {
        pthread_mutex_lock(&mutexes[me]);
        me == 0 ? fill() : read_all();
        is_done = filled == PAGES;
        pthread_mutex_unlock(&mutexes[me]);
    }
    return NULL;
}

/* Each thread but the last waits in its own way, with its mutex held, for the last to see that in its section. */
static void *wait_or_wake(void *argument) {
    static volatile int waits[TEAM], is_woken;
    long me = (long)argument;
    char byte = 0;
    pthread_mutex_lock(&mutexes[me]);
    waits[me] = 1;
    for (long other = 0; me == TEAM - 1 && other < me; other++)
        while (!waits[other]) usleep(1000);
    if (me == TEAM - 1) is_woken = write(ends[1], &byte, 1);
    else if (me == 0) CHECK(read(ends[0], &byte, 1) == 1);
    else if (me == 1) while (!is_woken) continue;
    else while (!is_woken) usleep(1000);
    pthread_mutex_unlock(&mutexes[me]);
    return NULL;
}

int main(void) {
    team(work);
    printf("%ld pages\n", filled);
    CHECK(pipe(ends) == 0);
    team(wait_or_wake);
}
