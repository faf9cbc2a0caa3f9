// Two threads in turn fill an uninitialised local array of `main`'s, each under its own mutex. The second stores zeroes.
#include "staging.h"

enum { WORDS = 2048 };
static struct desk {
    pthread_mutex_t mutex;
    volatile long *array;
    long value, is_done;
} desks[2] = {{.value = 7}, {.value = 0}};

static void *serve(void *argument) {
    struct desk *desk = argument;
    for (int is_done = 0; !is_done; compute(1)) {
        pthread_mutex_lock(&desk->mutex);
        for (int i = 0; desk->array && i < WORDS; i++) desk->array[i] = desk->value;
        is_done = desk->is_done = desk->array != NULL;
        pthread_mutex_unlock(&desk->mutex);
    }
    await(desk->value ? "first may end" : "second may end");
    return NULL;
}

__attribute__((noinline)) static long ask(struct desk *desk) {
    long array[WORDS], sum = 0;
    LOCKED(desk->mutex, desk->array = array);
    for (int is_done = 0; !is_done; compute(1)) LOCKED(desk->mutex, is_done = desk->is_done);
    for (int i = 0; i < WORDS; i++) sum += ((volatile long *)array)[i];
    return sum;
}

int main(void) {
    pthread_t threads[2];
    for (int i = 0; i < 2; i++) pthread_create(&threads[i], NULL, serve, &desks[i]);
    long first = ask(&desks[0]), second = ask(&desks[1]);
    printf("%ld %ld\n", first, second);
    cue("first may end"), cue("second may end");
    for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
}
