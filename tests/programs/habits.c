/* habits HABIT STRIDE SECTIONS: ordinary ways of using records under their locks. Each section adds one to every word of a record. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ROWS = 40, WORDS = 24, THREADS = 4 };

typedef struct {
    pthread_mutex_t mutex;
    pthread_rwlock_t rwlock;
    long key, words[WORDS];
} Row;

static struct {
    _Alignas(4096) pthread_mutex_t mutex;
    long sections, additions;
} own[THREADS];

static char *rows;
static const char *habit;
static long stride, sections;
/* For records whose read-write locks are in an array of their own. */
static pthread_rwlock_t *rwlocks;

__attribute__((weak)) void lockclock_handles_deaths(void);

static int is(const char *name) { return !strcmp(habit, name); }
static Row *row_at(long index) { return (Row *)(rows + index * stride); }

static void require(int truth, const char *what) {
    if (truth) return;
    printf("WRONG: %s\n", what);
    exit(1);
}

static void check(const Row *row) {
    long differences = 0;
    for (int word = 0; word < WORDS; word++) differences |= row->words[word] ^ row->words[0];
    require(!differences, "a record is torn");
}

static long add(Row *row) {
    check(row);
    for (int word = 0; word < WORDS; word++) row->words[word]++;
    return 1;
}

static long add_under_mutex(Row *row) {
    pthread_mutex_lock(&row->mutex);
    add(row);
    pthread_mutex_unlock(&row->mutex);
    return 1;
}

static void *work(void *argument) {
    long me = (long)argument, additions = 0;
    unsigned short seed[3] = {1, me, 2};
    for (long turn = 0; turn < sections; turn++) {
        long index = nrand48(seed) % ROWS;
        Row *row = row_at(index);
        if (is("key")) require(row->key == index, "a key has changed");
        if (is("private")) {
            pthread_mutex_lock(&own[me].mutex);
            own[me].sections++;
            pthread_mutex_unlock(&own[me].mutex);
        }
        if (is("nested")) {
            Row *other = row_at((index + 1 + nrand48(seed) % (ROWS - 1)) % ROWS);
            Row *outer = row < other ? row : other, *inner = row < other ? other : row;
            pthread_mutex_lock(&outer->mutex), pthread_mutex_lock(&inner->mutex);
            additions += add(outer) + add(inner);
            pthread_mutex_unlock(&inner->mutex), pthread_mutex_unlock(&outer->mutex);
        } else if (is("rwlock") || is("rwlocks")) {
            pthread_rwlock_t *lock = is("rwlock") ? &row->rwlock : &rwlocks[index];
            if (nrand48(seed) % 2) pthread_rwlock_rdlock(lock), check(row);
            else pthread_rwlock_wrlock(lock), additions += add(row);
            pthread_rwlock_unlock(lock);
        } else {
            additions += add_under_mutex(row);
        }
    }
    own[me].additions = additions;
    return NULL;
}

int main(int argc, char **argv) {
    require(argc == 4, "the arguments are missing");
    habit = argv[1], stride = atol(argv[2]), sections = atol(argv[3]);
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    rows = aligned_alloc(4096, (ROWS * stride + 4095) / 4096 * 4096), rwlocks = calloc(ROWS, sizeof *rwlocks);
    for (long index = 0; index < ROWS; index++) *row_at(index) = (Row){.key = index};
    pthread_t threads[THREADS];
    for (long index = 0; index < THREADS; index++) pthread_create(&threads[index], NULL, work, (void *)index);
    long missing = 0;
    for (long index = 0; index < THREADS; index++) {
        pthread_join(threads[index], NULL);
        missing += own[index].additions;
        require(own[index].sections == (is("private") ? sections : 0), "a private write is lost");
    }
    for (long index = 0; index < ROWS; index++) check(row_at(index)), missing -= row_at(index)->words[0];
    require(!missing, "a write is lost");
    puts("RIGHT");
}
