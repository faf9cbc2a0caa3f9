// Counters and accounts that outlive their job.
//
//   bank work [N]   each rank counts and transfers, N times or for ever, and prints each count once it is saved
//   bank hold       rank 0 spoils the counter inside a section, says so, and stays there
//   bank show       rank 0 checks everything, without taking a lock, and prints the count
//   bank churn      each rank rewrites the same 256 KB under a lock, 400 times
//   bank waves HOW  each rank rewrites its own pages of a `region` or of `scratch`, and prints what it first found
#include <assert.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { ACCOUNTS = 200, WORDS = 40, ARCHIVE = 100000, BARRIER_EVERY = 500 };

typedef struct {
    pthread_mutex_t lock;
    long words[WORDS];  // all the same
} Account;

typedef struct {
    Account counter, accounts[ACCOUNTS];
    long archived, archive[ARCHIVE];  // written once, outside any lock
} Bank;

static long add(Account *account, long amount) {
    for (int i = 0; i < WORDS; i++) account->words[i] += amount;
    return account->words[0];
}

static long balance(const Account *account) {
    for (int i = 0; i < WORDS; i++) assert(account->words[i] == account->words[0]);
    return account->words[0];
}

static void transfer(Bank *bank) {
    int first = rand() % (ACCOUNTS - 1), second = first + 1 + rand() % (ACCOUNTS - 1 - first);
    Account *from = &bank->accounts[first], *to = &bank->accounts[second];
    pthread_mutex_lock(&from->lock);
    pthread_mutex_lock(&to->lock);
    add(from, -7);
    add(to, 7);
    pthread_mutex_unlock(&to->lock);
    pthread_mutex_unlock(&from->lock);
}

static void work(Bank *bank, long times) {
    if (lockclock_rank() == 0 && !bank->archived)
        for (long i = 0; i < ARCHIVE; i++) bank->archive[i] = i * i;
    lockclock_barrier();
    if (lockclock_rank() == 0) bank->archived = 1;
    lockclock_barrier();
    srand(lockclock_rank());
    for (long done = 1; done != times + 1; done++) {
        transfer(bank);
        pthread_mutex_lock(&bank->counter.lock);
        long count = add(&bank->counter, 1);
        pthread_mutex_unlock(&bank->counter.lock);
        printf("%ld\n", count);
        if (done % BARRIER_EVERY == 0) lockclock_barrier();
    }
}

static void hold(Bank *bank) {
    pthread_mutex_lock(&bank->counter.lock);
    bank->counter.words[3] = -1;
    puts("holding");
    pause();
}

static void show(const Bank *bank) {
    long total = 0;
    for (int i = 0; i < ACCOUNTS; i++) total += balance(&bank->accounts[i]);
    assert(total == 0 && bank->archived);
    for (long i = 0; i < ARCHIVE; i++) assert(bank->archive[i] == i * i);
    printf("%ld\n", balance(&bank->counter));
}

static void churn(void) {
    enum { BYTES = 1 << 18, TIMES = 400 };
    struct { pthread_mutex_t lock; char bytes[BYTES]; } *heap = lockclock_region("heap", sizeof *heap);
    for (int time = 0; time < TIMES; time++) {
        pthread_mutex_lock(&heap->lock);
        memset(heap->bytes, heap->bytes[0] + 1, BYTES);
        pthread_mutex_unlock(&heap->lock);
    }
}

static void waves(void *(*memory)(const char *, size_t)) {
    enum { BYTES = 1 << 18, STEPS = 12 };
    char *own = (char *)memory("waves", lockclock_ranks() * BYTES) + lockclock_rank() * BYTES;
    printf("%d\n", own[BYTES / 2]);
    lockclock_mark_scratch(own, BYTES);
    for (int step = 1; step <= STEPS; step++) {
        memset(own, step, BYTES);
        lockclock_barrier();
    }
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    lockclock_handles_deaths();
    Bank *bank = lockclock_region("bank", sizeof *bank);
    if (!strcmp(argv[1], "work")) work(bank, argc > 2 ? atol(argv[2]) : -1);
    if (!strcmp(argv[1], "churn")) churn();
    if (!strcmp(argv[1], "waves")) waves(strcmp(argv[2], "scratch") ? lockclock_region : lockclock_scratch);
    if (!strcmp(argv[1], "hold") && lockclock_rank() == 0) hold(bank);
    if (!strcmp(argv[1], "show") && lockclock_rank() == 0) show(bank);
}
