/* A server copies between its own stack and a record that a client's open section has written. */
#include "common.h"
#include <semaphore.h>

enum { WORDS = 64 };
struct record {
    long words[WORDS];
};
static pthread_mutex_t session = PTHREAD_MUTEX_INITIALIZER;
static sem_t asked, answered, is_held, is_over;
static struct record *record;

static void copy(struct record *to, const struct record *from) {
    long count = WORDS;
    __asm__ volatile("rep movsq" : "+D"(to), "+S"(from), "+c"(count) : : "memory");
}

static void *serve(void *reads) {
    struct record local;
    for (int i = 0; i < WORDS; i++) local.words[i] = i + 1;
    sem_wait(&asked);
    if (reads) copy(&local, record);
    else copy(record, &local);
    for (int i = 0; reads && i < WORDS; i++) CHECK(local.words[i] == -1);
    return sem_post(&answered), NULL;
}

/* The sleep only makes it likely that the server comes within the section. */
static void *ask(void *unused) {
    pthread_mutex_lock(&session);
    for (int i = 0; i < WORDS; i++) record->words[i] = -1;
    sem_post(&asked);
    sleep(2);
    pthread_mutex_unlock(&session);
    return sem_wait(&answered), unused;
}

/* It holds other bytes of the same page back all the while. */
static void *hold_neighbour(void *unused) {
    static pthread_mutex_t own = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&own);
    record[1].words[0] = 5;
    sem_post(&is_held), sem_wait(&is_over);
    return pthread_mutex_unlock(&own), unused;
}

int main(int count, char **arguments) {
    int reads = count > 1;
    record = aligned_alloc(4096, 4096);
    sem_init(&asked, 0, 0), sem_init(&answered, 0, 0), sem_init(&is_held, 0, 0), sem_init(&is_over, 0, 0);
    pthread_t neighbour = start(hold_neighbour, NULL);
    sem_wait(&is_held);
    pthread_t server = start(serve, reads ? arguments : NULL), client = start(ask, NULL);
    finish(server), finish(client), sem_post(&is_over), finish(neighbour);
    for (int i = 0; i < WORDS; i++) CHECK(record->words[i] == (reads ? -1 : i + 1));
    return 0;
}
