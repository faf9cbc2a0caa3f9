/* `main` reads the velocity. A thread on another machine says so, or in the control `main` does. */
#include "gate.h"
#include <semaphore.h>

static sem_t is_read;
static char velocity[16];
static long last;

static void report(void) { dprintf(2, "has read %s\n", velocity); }

static void *work(void *number) {
    sem_wait(&is_read);
    if ((long)number == last) report();
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[2];
    last = strcmp(argv[1], "control") ? 1 : -1;
    sem_init(&is_read, 0, 0);
    /* The first is on the machine of `main`, and the second is not. */
    for (long it = 0; it < 2; it++) pthread_create(&threads[it], NULL, work, (void *)it);
    gate("one");
    if (read(open("model", O_RDONLY), velocity, 4) != 4) return 3;
    if (last < 0) report();
    sem_post(&is_read), sem_post(&is_read);
    for (int it = 0; it < 2; it++) pthread_join(threads[it], NULL);
    while (access("two", F_OK)) usleep(10000);
    puts(velocity);
}
