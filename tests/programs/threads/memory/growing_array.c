/* Two threads append numbers to a growing array. Every access to it is under one mutex.
 * The first thread has earlier used, and freed, a buffer of the same size under another mutex. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
void lockclock_handles_deaths(void) __attribute__((weak));
enum { COUNT = 2048 };
static pthread_mutex_t log_mutex = PTHREAD_MUTEX_INITIALIZER, array_mutex = PTHREAD_MUTEX_INITIALIZER;
static char *volatile line;
static long *array;
static int length, control, wrong;

static int peek(void) {
    pthread_mutex_lock(&array_mutex);
    int seen = array ? length : -1;
    pthread_mutex_unlock(&array_mutex);
    return seen;
}
static void *allocator(void *unused) {
    pthread_mutex_lock(&log_mutex);
    line = malloc(COUNT * sizeof(long));
    memset(line, 'x', COUNT * sizeof(long));
    pthread_mutex_unlock(&log_mutex);
    if (!control) free(line);

    pthread_mutex_lock(&array_mutex);
    array = malloc(COUNT * sizeof(long));
    pthread_mutex_unlock(&array_mutex);

    sleep(2); /* other work, while the appender has its turn */
    pthread_mutex_lock(&array_mutex);
    for (int i = 0; i < length; i++)
        if (array[i] != i && wrong++ == 0) printf("array[%d] is %#lx\n", i, array[i]);
    pthread_mutex_unlock(&array_mutex);
    return unused;
}
static void *appender(void *unused) {
    while (peek() < 0) usleep(1000);
    pthread_mutex_lock(&array_mutex);
    for (; array && length < COUNT; length++) array[length] = length;
    pthread_mutex_unlock(&array_mutex);
    return unused;
}
int main(int argc, char **argv) {
    control = argc > 1;
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    pthread_t a, b;
    pthread_create(&b, NULL, appender, NULL);
    pthread_create(&a, NULL, allocator, NULL);
    pthread_join(a, NULL), pthread_join(b, NULL);
    printf("length %d wrong %d\n", length, wrong);
}
