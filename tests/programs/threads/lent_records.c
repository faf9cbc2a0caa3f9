// Race-free. Records are rewritten under their own locks, so their bytes become bound. Now and then one is lent to another
// worker, which reads it under no lock or under a third, and stores a zero where a stale copy has a zero already.
//     lent_records WAY STRIDE [CUE]
// WAY is what the loan goes through. With `chain` there is one record, which all hand round. With CUE, the workers go on until that
// file exists, and some may die. With -DRANKS, the workers are ranks, and with -DTHREADED each has two threads.
#include "../../../benchmarks/records.h"
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#else
__attribute__((weak)) void lockclock_handles_deaths(void);
#endif
#ifndef THREADED
#define THREADED 0
#endif

enum { THREADS = 6, RECORDS = 48, SECTIONS = 300, LENT_ONE_IN = 20, HAND_OVERS = 60 };

typedef struct {
    pthread_mutex_t mutex;
    long is_lent, flag;
    Record record;
} Row;

// The number of the record that waits for a borrower, plus one, and its count.
typedef struct {
    long row, count;
} Loan;

static struct Shared {
    _Alignas(4096) pthread_mutex_t mutex;
    pthread_cond_t freed;
    long is_busy, turn;
    _Alignas(4096) pthread_mutex_t third;
    pthread_rwlock_t rwlock;
    sem_t semaphore;
    _Alignas(4096) atomic_long word;
    _Alignas(4096) Loan loan;
    _Alignas(4096) char rows[];
} *shared;
static const char *way, *cue;
static long stride, workers = THREADS;

static bool is(const char *name) { return !strcmp(way, name); }
static Row *row_at(long number) { return (Row *)(shared->rows + number * stride); }

static void insist(bool is_so, const char *complaint, long number) {
    if (is_so) return;
    printf("WRONG record %ld %s\n", number, complaint);
    exit(1);
}

static Loan swap(Loan mine) {
    Loan other = shared->loan;
    shared->loan = mine;
    return other;
}

// Leaves a loan for the next worker, and takes the last one's.
static Loan exchange(Loan mine) {
    Loan other;
    if (is("semaphore")) {
        sem_wait(&shared->semaphore), other = swap(mine), sem_post(&shared->semaphore);
    } else if (is("rwlock")) {
        pthread_rwlock_wrlock(&shared->rwlock), other = swap(mine), pthread_rwlock_unlock(&shared->rwlock);
    } else if (is("atomic")) {
        long word = atomic_exchange(&shared->word, mine.row << 32 | mine.count);
        other = (Loan){word >> 32, word & 0xffffffff};
    } else if (is("condition")) {
        pthread_mutex_lock(&shared->mutex);
        while (shared->is_busy) pthread_cond_wait(&shared->freed, &shared->mutex);
        shared->is_busy = true;
        pthread_mutex_unlock(&shared->mutex);
        other = swap(mine);
        pthread_mutex_lock(&shared->mutex), shared->is_busy = false, pthread_mutex_unlock(&shared->mutex);
        pthread_cond_signal(&shared->freed);
    } else {
        if (!is("try")) pthread_mutex_lock(&shared->mutex);
        while (is("try") && pthread_mutex_trylock(&shared->mutex)) continue;
        other = swap(mine);
        pthread_mutex_unlock(&shared->mutex);
    }
    return other;
}

static void *borrow(void *argument) {
    Loan loan = *(Loan *)argument;
    Row *row = row_at(loan.row - 1);
    Record expected = record_of(loan.row - 1, loan.count);
    if (loan.count % 2) pthread_mutex_lock(&shared->third);
    row->flag = 0;
    insist(!memcmp(&row->record, &expected, sizeof expected), "is stale", loan.row - 1);
    if (loan.count % 2) pthread_mutex_unlock(&shared->third);
    pthread_mutex_lock(&row->mutex), row->is_lent = false, pthread_mutex_unlock(&row->mutex);
    return NULL;
}

static void lend(Loan loan) {
    if (is("thread")) {
        pthread_t child;
        Loan *given = memcpy(malloc(sizeof loan), &loan, sizeof loan);
        pthread_create(&child, NULL, borrow, given), pthread_join(child, NULL), free(given);
    } else if ((loan = exchange(loan)).row) {
        borrow(&loan);
    }
}

static void update(unsigned short random[3]) {
    long number = nrand48(random) % RECORDS, count = 0;
    Row *row = row_at(number);
    pthread_mutex_lock(&row->mutex);
    if (!row->is_lent) {
        insist(!row->flag, "has lost its borrower's store", number);
        check_and_rewrite(number, &row->record);
        if (nrand48(random) % LENT_ONE_IN == 0) row->flag = row->is_lent = true, count = row->record.count;
    }
    pthread_mutex_unlock(&row->mutex);
    if (count) lend((Loan){number + 1, count});
}

// The record is written under its lock, handed over through another, and read under none or a third.
static void hand_round(long me) {
    Row *row = row_at(0);
    for (long round = me; round < HAND_OVERS; round += workers) {
        for (long turn = -1; turn != round; pthread_mutex_unlock(&shared->mutex)) {
            pthread_mutex_lock(&shared->mutex);
            turn = shared->turn;
        }
        if (round % 3 == 0) pthread_mutex_lock(&shared->third);
        insist((long)row->record.count == round, "is stale", 0);
        if (round % 3 == 0) pthread_mutex_unlock(&shared->third);
        pthread_mutex_lock(&row->mutex), check_and_rewrite(0, &row->record), pthread_mutex_unlock(&row->mutex);
        pthread_mutex_lock(&shared->mutex), shared->turn++, pthread_mutex_unlock(&shared->mutex);
    }
}

static void *work(void *me) {
    unsigned short random[3] = {1, (long)me, 0};
    if (is("chain")) return hand_round((long)me), NULL;
    for (bool goes_on = true; goes_on;) {
        goes_on = cue && access(cue, F_OK);
        for (int section = 0; section < SECTIONS; section++) update(random);
        if (cue) fputs("under way\n", stderr);
    }
    return NULL;
}

int main(int words, char **word) {
    way = word[1], stride = atol(word[2]), cue = words > 3 ? word[3] : NULL;
    size_t bytes = sizeof *shared + (RECORDS * stride + 4095) / 4096 * 4096;
#ifdef RANKS
    lockclock_handles_deaths();
    shared = lockclock_region("records", bytes), workers = lockclock_ranks();
    pthread_t other;
    bool is_threaded = THREADED && !is("chain");
    if (is_threaded) pthread_create(&other, NULL, work, (void *)(workers + lockclock_rank()));
    work((void *)(long)lockclock_rank());
    if (is_threaded) pthread_join(other, NULL);
    lockclock_barrier();
    if (lockclock_rank() > 0) return 0;
#else
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    shared = memset(aligned_alloc(4096, bytes), 0, bytes);
    sem_init(&shared->semaphore, 0, 1);
    pthread_t threads[THREADS];
    for (long me = 0; me < THREADS; me++) pthread_create(&threads[me], NULL, work, (void *)me);
    for (long me = 0; me < THREADS; me++) pthread_join(threads[me], NULL);
#endif
    puts("RIGHT");
}
