/* Uses a local array, and later waits within a critical section, in frames that lie where the array was. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    for (int turn = 0; turn < 120000 && access(name, F_OK); turn++) usleep(10000);
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long total;

static void *nothing(void *unused) { return NULL; }

static void prepare(void) {
    volatile double field[2048];
    pthread_t thread;
    for (int cell = 0; cell < 2048; cell++) field[cell] = 1.5 + cell;
    pthread_create(&thread, NULL, nothing, NULL);
    pthread_join(thread, NULL);
}

static void update(void) {
    pthread_mutex_lock(&mutex);
    total++;
    gate("one");
    pthread_mutex_unlock(&mutex);
}

int main(void) {
    prepare();
    update();
    puts(total == 1 ? "right" : "wrong");
}
