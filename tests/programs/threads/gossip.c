// Race-free. Each thread keeps a diary, and writes each entry under any of many locks. All diaries share their pages, so nothing stays bound.
// At a board, threads tell each other how far they know each diary to go. They then read those entries under no lock.
//     gossip THREADS ENTRIES
// Most boards have mutexes, whose tokens carry the diaries' debts. Now and then the news goes on by a semaphore, an atomic or a new thread.
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { MOST_THREADS = 64, MOST_ENTRIES = 4096, COLUMNS = 5, LOCKS = 200, HUBS = 3 };

typedef struct { long entries[MOST_THREADS]; } News;
typedef struct { long number; unsigned dice; News known; } Thread;

static long threads, entries;
static uint16_t columns[COLUMNS][MOST_THREADS * MOST_ENTRIES];
static pthread_mutex_t locks[LOCKS];
static struct { _Alignas(4096) pthread_mutex_t mutex; News news; } hubs[HUBS];
static struct { _Alignas(4096) sem_t semaphore; News news; } by_semaphore;
static struct { _Alignas(4096) atomic_int is_taken; _Alignas(4096) News news; } by_atomic;

static uint16_t *cell(long writer, long entry, long column) { return &columns[column][entry * threads + writer]; }
static uint16_t value(long writer, long entry, long column) { return 1 + (writer * 131 + entry * 7 + column) % 60000; }

static void check(Thread *t, long writer, long entry) {
    long column = rand_r(&t->dice) % COLUMNS;
    if (*cell(writer, entry, column) == value(writer, entry, column)) return;
    printf("WRONG: thread %ld finds %d in entry %ld of %ld\n", t->number, *cell(writer, entry, column), entry, writer);
    exit(1);
}

// Leaves on the board what either knew.
static News exchange(const Thread *t, News *board) {
    for (long i = 0; i < threads; i++)
        if (t->known.entries[i] > board->entries[i]) board->entries[i] = t->known.entries[i];
    return *board;
}

// Half of the news is passed on unread, so that its pages are not fetched.
static void learn(Thread *t, News news) {
    int reads = rand_r(&t->dice) % 2;
    for (long i = 0; i < threads && reads; i++)
        if (news.entries[i]) check(t, i, news.entries[i] - 1);
    t->known = news;
}

static void *reread(void *parent) {
    Thread t = *(Thread *)parent;
    for (long i = 0; i < threads; i++)
        if (t.known.entries[i]) check(&t, i, t.known.entries[i] - 1);
    return NULL;
}

static void write_entry(Thread *t) {
    pthread_mutex_t *lock = &locks[rand_r(&t->dice) % LOCKS];
    long entry = t->known.entries[t->number]++;
    pthread_mutex_lock(lock);
    for (long column = 0; column < COLUMNS; column++) *cell(t->number, entry, column) = value(t->number, entry, column);
    pthread_mutex_unlock(lock);
}

static void visit_hub(Thread *t, int writes_there) {
    long hub = rand_r(&t->dice) % HUBS;
    pthread_mutex_lock(&hubs[hub].mutex);
    if (writes_there) write_entry(t);
    News news = exchange(t, &hubs[hub].news);
    pthread_mutex_unlock(&hubs[hub].mutex);
    learn(t, news);
}

static void tell_otherwise(Thread *t) {
    News news = t->known;
    pthread_t child;
    switch (rand_r(&t->dice) % 30) {
    case 0:
        sem_wait(&by_semaphore.semaphore);
        news = exchange(t, &by_semaphore.news);
        sem_post(&by_semaphore.semaphore);
        break;
    case 1:
        if (atomic_exchange(&by_atomic.is_taken, 1)) return;
        news = exchange(t, &by_atomic.news);
        atomic_store(&by_atomic.is_taken, 0);
        break;
    case 2:
        if (pthread_create(&child, NULL, reread, t) || pthread_join(child, NULL)) exit(2);
        return;
    default:
        return;
    }
    learn(t, news);
}

static void *work(void *number) {
    Thread t = {(long)number, 1 + (long)number, {{0}}};
    while (t.known.entries[t.number] < entries) {
        int writes_there = rand_r(&t.dice) % 2;
        if (!writes_there) write_entry(&t);
        visit_hub(&t, writes_there);
        tell_otherwise(&t);
    }
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 3 || (threads = atol(argv[1])) > MOST_THREADS || (entries = atol(argv[2])) > MOST_ENTRIES) return 2;
    for (long i = 0; i < LOCKS; i++) pthread_mutex_init(&locks[i], NULL);
    for (long i = 0; i < HUBS; i++) pthread_mutex_init(&hubs[i].mutex, NULL);
    sem_init(&by_semaphore.semaphore, 0, 1);
    pthread_t all[MOST_THREADS];
    for (long i = 0; i < threads; i++) pthread_create(&all[i], NULL, work, (void *)i);
    for (long i = 0; i < threads; i++) pthread_join(all[i], NULL);
    puts("RIGHT");
}
