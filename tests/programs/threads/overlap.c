/* A mutex begins to publish, by a signal just after an unlock, while another thread is in its next section.
   The threads take turns through files, which publish nothing. */
#include "common.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t cond = PTHREAD_COND_INITIALIZER;
static volatile long unlocked;

static void tell(const char *news) { CHECK(symlink(".", news) == 0); }

static void hear(const char *news) {
    while (unlink(news) != 0) usleep(1000);
}

static void *overlap(void *unused) {
    hear("unlocked");
    unlocked = 1;
    pthread_mutex_lock(&mutex);
    tell("locked");
    hear("signalled");
    pthread_mutex_unlock(&mutex);
    return unused;
}

static void *signal_late(void *unused) {
    pthread_mutex_lock(&mutex);
    pthread_mutex_unlock(&mutex);
    tell("unlocked");
    hear("locked");
    pthread_cond_signal(&cond);
    tell("signalled");
    return unused;
}

int main(void) {
    pthread_t first = start(signal_late, NULL), second = start(overlap, NULL);
    finish(first);
    finish(second);
    return 0;
}
