/* What a thread other than main hands over while it holds a lock. The argument names a story. */
#include "common.h"

enum { FRAMES = 200, KEPT = 40, FRAME_BYTES = 256 << 10, PAGE = 4096 };
static pthread_mutex_t outer = PTHREAD_MUTEX_INITIALIZER, queue = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static char *slot, *kept[KEPT];
static long setting;

static void *read_long(void *place) { return (void *)*(long *)place; }

static void *pass_argument(void *unused) {
    long argument = 7;
    pthread_mutex_lock(&outer);
    CHECK(finish(start(read_long, &argument)) == (void *)7);
    pthread_mutex_unlock(&outer);
    return unused;
}

static void set_up(void) {
    setting = 7;
    CHECK(finish(start(read_long, &setting)) == (void *)7);
}

static void *initialise(void *unused) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    return pthread_once(&once, set_up), unused;
}

static void *produce(void *unused) {
    pthread_mutex_lock(&outer);
    for (int number = 0; number < FRAMES; number++) {
        volatile char *frame = calloc(1, FRAME_BYTES);
        for (size_t at = 0; at < FRAME_BYTES; at += PAGE) {
            CHECK(frame[at] == 0);
            frame[at] = 7;
        }
        pthread_mutex_lock(&queue);
        slot = (char *)frame;
        pthread_cond_broadcast(&changed);
        while (slot) pthread_cond_wait(&changed, &queue);
        pthread_mutex_unlock(&queue);
    }
    for (int number = 0; number < KEPT; number++) {
        kept[number] = malloc(FRAME_BYTES);
        for (size_t at = 0; at < FRAME_BYTES; at += PAGE) kept[number][at] = 7;
    }
    pthread_mutex_unlock(&outer);
    return unused;
}

static void *drop(void *unused) {
    for (int number = 0; number < FRAMES; number++) {
        pthread_mutex_lock(&queue);
        while (!slot) pthread_cond_wait(&changed, &queue);
        char *frame = slot;
        slot = NULL;
        pthread_cond_broadcast(&changed);
        pthread_mutex_unlock(&queue);
        free(frame);
    }
    return unused;
}

static void dropped_frames(void) {
    pthread_t producer = start(produce, NULL), consumer = start(drop, NULL);
    finish(producer), finish(consumer);
    for (int number = 0; number < KEPT; number++)
        for (size_t at = 0; at < FRAME_BYTES; at += PAGE) CHECK(kept[number][at] == 7);
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    if (!strcmp(arguments[1], "argument")) finish(start(pass_argument, NULL));
    if (!strcmp(arguments[1], "initialiser")) finish(start(initialise, NULL));
    if (!strcmp(arguments[1], "dropped-frames")) dropped_frames();
    return 0;
}
