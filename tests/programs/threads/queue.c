/* Producers and consumers pass heap blocks, with mutexes in them, which are freed and reused. */
#include "common.h"

enum { EACH = 200, CAPACITY = 4, WORDS = 700 };
struct item { pthread_mutex_t mutex; struct item *next; long words[WORDS]; };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t filled = PTHREAD_COND_INITIALIZER, drained;
static struct item *head;
static int length;
static long total;

static void produce(long me) {
    struct item *item = malloc(sizeof *item);
    pthread_mutex_init(&item->mutex, NULL);
    pthread_mutex_lock(&item->mutex);
    for (int i = 0; i < WORDS; i++) item->words[i] = i % 2 ? me : 0;
    pthread_mutex_unlock(&item->mutex);

    pthread_mutex_lock(&mutex);
    while (length == CAPACITY) {
        struct timespec limit = after_ms(CLOCK_MONOTONIC, 50);
        pthread_cond_timedwait(&drained, &mutex, &limit);
    }
    item->next = head, head = item, length++;
    pthread_cond_signal(&filled);
    pthread_mutex_unlock(&mutex);
}

static long consume(void) {
    pthread_mutex_lock(&mutex);
    while (length == 0) pthread_cond_wait(&filled, &mutex);
    struct item *item = head;
    head = item->next, length--;
    pthread_mutex_unlock(&mutex);
    pthread_cond_signal(&drained);

    long sum = 0;
    pthread_mutex_lock(&item->mutex);
    for (int i = 0; i < WORDS; i++) sum += item->words[i], item->words[i] = -1;
    pthread_mutex_unlock(&item->mutex);
    pthread_mutex_destroy(&item->mutex);
    free(item);
    return sum;
}

static void *work(void *number) {
    long me = (long)number, sum = 0;
    for (int i = 0; i < EACH; i++) me % 2 ? produce(me) : (void)(sum += consume());
    pthread_mutex_lock(&mutex);
    total += sum;
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(void) {
    pthread_condattr_t attributes;
    pthread_condattr_init(&attributes);
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
    pthread_cond_init(&drained, &attributes);
    team(work);
    printf("total %ld\n", total);
    return 0;
}
