/* A thread sets up a generator in guarded memory, and dies before it unlocks. The control uses initstate_r. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

void lockclock_handles_deaths(void) __attribute__((weak));
static pthread_mutex_t mutex;
static int state[32];

static void *seed(void *control) {
    struct random_data data = {0};
    pthread_mutex_lock(&mutex);
    if (control) initstate_r(3, (char *)state, sizeof state, &data);
    else initstate(3, (char *)state, sizeof state);
    __builtin_trap();
}

int main(int count, char **arguments) {
    pthread_t thread;
    lockclock_handles_deaths();
    pthread_create(&thread, NULL, seed, arguments[1]);
    int death = pthread_join(thread, NULL), changed = 0;
    pthread_mutex_lock(&mutex);
    for (int at = 0; at < 32; at++) changed |= state[at] != 0;
    printf("%d %s\n", death, changed ? "kept" : "discarded");
}
