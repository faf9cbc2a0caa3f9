// A server fills part of a request on `main`'s stack under a mutex that `main` does not take until the request is gone.
// Another thread tells `main` that it is done. `main`'s next function has an array of zeroes in the same place.
#include "staging.h"

enum { WORDS = 256 };
MUTEX(queue);
MUTEX(statistics);
static volatile long *pending;
static int is_filled, is_done;

static void *serve(void *unused) {
    volatile long *figures = NULL;
    while (!figures) LOCKED(queue, figures = pending), compute(1);
    pthread_mutex_lock(&statistics);
    for (int i = 0; i < WORDS; i++) figures[i] = 99;
    is_filled = 1;
    pthread_mutex_unlock(&statistics);
    await("server may end");
    return unused;
}

static void *tell(void *unused) {
    for (int is_so = 0; !is_so; compute(1)) LOCKED(statistics, is_so = is_filled);
    LOCKED(queue, is_done = 1);
    await("teller may end");
    return unused;
}

__attribute__((noinline)) static void ask(void) {
    long figures[WORDS] = {0};
    LOCKED(queue, pending = figures);
    for (int is_so = 0; !is_so; compute(1)) LOCKED(queue, is_so = is_done);
}

__attribute__((noinline)) static int count_changed(void) {
    volatile long counts[WORDS];
    int changed = 0;
    for (int i = 0; i < WORDS; i++) counts[i] = 0;
    LOCKED(statistics, is_filled = 0);
    for (int i = 0; i < WORDS; i++) changed += counts[i] != 0;
    return changed;
}

int main(void) {
    pthread_t server = spawn(serve), teller = spawn(tell);
    ask();
    printf("%d\n", count_changed());
    cue("server may end"), cue("teller may end");
    pthread_join(server, NULL), pthread_join(teller, NULL);
}
