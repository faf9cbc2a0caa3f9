/* A client clears a record within its session, and asks a server to fill it. The server builds its reply in a local variable, and
   copies that in. The client does not wait for it until the session is over. In the control the server copies it word by word. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

void lockclock_handles_deaths(void) __attribute__((weak));

enum { SHORT = 64, LONG = 2048 };
struct reply { long words[SHORT]; };

static pthread_mutex_t session = PTHREAD_MUTEX_INITIALIZER;
static sem_t asked, answered;
static long *record, count;
static int is_control, is_heap;

static __attribute__((noipa)) void compute(long *words) {
    for (long i = 0; i < count; i++) words[i] = i + 1;
}

static void *serve(void *unused) {
    long local[LONG], *reply = is_heap ? malloc(sizeof local) : local;
    sem_wait(&asked);
    compute(reply);
    if (is_control) for (long i = 0; i < count; i++) ((volatile long *)record)[i] = reply[i];
    else if (count == SHORT) *(struct reply *)record = *(struct reply *)reply;
    else memcpy(record, reply, count * sizeof *reply);
    sem_post(&answered);
    return unused;
}

static void *ask(void *unused) {
    pthread_mutex_lock(&session);
    for (long i = 0; i < count; i++) record[i] = -1;
    sem_post(&asked);
    sleep(3); /* The rest of the session's work. */
    pthread_mutex_unlock(&session);
    sem_wait(&answered);
    return unused;
}

int main(int argc, char **argv) {
    pthread_t server, client;
    long right = 0, zeroes = 0;
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    is_control = argc > 2, is_heap = !strcmp(argv[1], "heap"), count = strcmp(argv[1], "memcpy") ? SHORT : LONG;
    record = calloc(count, sizeof *record);
    sem_init(&asked, 0, 0), sem_init(&answered, 0, 0);
    pthread_create(&server, NULL, serve, NULL), pthread_create(&client, NULL, ask, NULL);
    pthread_join(server, NULL), pthread_join(client, NULL);
    for (long i = 0; i < count; i++) right += record[i] == i + 1, zeroes += !record[i];
    printf("%ld of %ld words are right, and %ld are zero\n", right, count, zeroes);
    return 0;
}
