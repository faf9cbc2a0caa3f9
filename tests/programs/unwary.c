// A program with no handling of failure, whose output and files depend on all that it has done.
//
// In each step its threads compute on a grid between barriers, move money under nested locks, and hand items through a
// queue, while one sleeps holding a lock. Each keeps a file of its own open, and one writes to main's. Then main prints
// a line, reads one from standard input, and creates, appends to, overwrites, renames and removes files.
// Its arguments are the number of steps, and a step in which to crash.
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 6, CELLS = 6 * 5000, ACCOUNTS = 8, TRANSFERS = 10 };

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), abort()))

static uint64_t *grids[2], balances[ACCOUNTS], naps, queued, taken;
static pthread_mutex_t accounts[ACCOUNTS], bed, queue;
static pthread_cond_t filled;
static pthread_barrier_t everyone;
static FILE *journal;
static int steps;

static uint64_t mix(uint64_t value) {
    value *= 0x9E3779B97F4A7C15;
    return value ^ value >> 29;
}

static void transfer(uint64_t dice) {
    int from = dice % (ACCOUNTS - 1), to = from + 1 + (dice >> 8) % (ACCOUNTS - 1 - from);
    pthread_mutex_lock(&accounts[from]);
    balances[from] -= dice >> 40;
    pthread_mutex_lock(&accounts[to]);
    balances[to] += dice >> 40;
    pthread_mutex_unlock(&accounts[to]);
    pthread_mutex_unlock(&accounts[from]);
}

static void nap(void) {
    pthread_mutex_lock(&bed);
    naps += 1;
    CHECK(nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL) == 0);
    naps *= 3;
    pthread_mutex_unlock(&bed);
}

static void hand_over(int is_giver) {
    pthread_mutex_lock(&queue);
    if (is_giver) {
        queued += THREADS - 1;
        pthread_cond_broadcast(&filled);
    } else {
        while (queued == 0) pthread_cond_wait(&filled, &queue);
        queued--, taken++;
    }
    pthread_mutex_unlock(&queue);
}

static void *twice(void *value) { return (void *)(2 * (uintptr_t)value); }

static void *work(void *argument) {
    static __thread uint64_t dice;
    int me = (uintptr_t)argument;
    char name[16];
    snprintf(name, sizeof name, "thread-%d", me);
    FILE *own = fopen(name, "w");
    CHECK(own);
    for (int step = 0; step < steps; step++) {
        uint64_t *old = grids[step % 2], *new = grids[1 - step % 2];
        for (int cell = me * CELLS / THREADS; cell < (me + 1) * CELLS / THREADS; cell++)
            new[cell] = mix(old[(cell + 1) % CELLS] + old[cell] + old[(cell + CELLS - 700) % CELLS]);
        for (int count = 0; count < TRANSFERS; count++) transfer(dice = mix(dice + me + 1));
        if (step % THREADS == me) nap();
        hand_over(step % THREADS == me);
        fprintf(own, "%d %lx\n", step, dice);
        if (step % 3 == 0) fflush(own);
        if (step % THREADS == me) {
            printf("thread %d in step %d\n", me, step);
            fprintf(journal, "%d\n", step), fflush(journal);
        }
        pthread_barrier_wait(&everyone);
        pthread_barrier_wait(&everyone);
    }
    fclose(own);
    return (void *)dice;
}

static void change_files(int step, uint64_t sum) {
    char name[32], older[32];
    uint64_t word = 0;
    int file = open("table", O_RDWR | O_CREAT, 0644);
    CHECK(pread(file, &word, sizeof word, step % 7 * 30000) >= 0);
    word = mix(word + sum);
    CHECK(pwrite(file, &word, sizeof word, step % 7 * 30000) == sizeof word && close(file) == 0);
    file = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    CHECK(dprintf(file, "%d %lx\n", step, word) > 0 && close(file) == 0);
    snprintf(name, sizeof name, "step-%d", step);
    snprintf(older, sizeof older, "step-%d", step - 5);
    CHECK(mkdir("new", 0755) == 0 && (file = open("new/sum", O_WRONLY | O_CREAT | O_EXCL, 0600)) >= 0);
    CHECK(dprintf(file, "%lx\n", sum) > 0 && close(file) == 0 && rename("new", name) == 0);
    if (step >= 5) {
        snprintf(name, sizeof name, "step-%d/sum", step - 5);
        CHECK((step % 2 ? unlink(name) : rename(name, "latest")) == 0 && rmdir(older) == 0);
    }
}

int main(int count, char **arguments) {
    pthread_t threads[THREADS], helper;
    void *result;
    steps = atoi(arguments[1]);
    grids[0] = calloc(CELLS, sizeof(uint64_t)), grids[1] = calloc(CELLS, sizeof(uint64_t));
    grids[0][0] = 1;
    CHECK(journal = fopen("journal", "a"));
    pthread_barrier_init(&everyone, NULL, THREADS + 1);
    for (uintptr_t index = 0; index < THREADS; index++) pthread_create(&threads[index], NULL, work, (void *)index);
    for (int step = 0; step < steps; step++) {
        char line[64] = "no input\n";
        pthread_barrier_wait(&everyone);
        uint64_t sum = naps + taken;
        for (int cell = 0; cell < CELLS; cell += 97) sum = mix(sum + grids[1 - step % 2][cell]);
        for (int account = 0; account < ACCOUNTS; account++) sum = mix(sum + balances[account]);
        if (step % 8 == 0) {
            pthread_create(&helper, NULL, twice, (void *)sum);
            pthread_join(helper, &result);
            sum += (uintptr_t)result;
        }
        CHECK(fgets(line, sizeof line, stdin) || feof(stdin));
        printf("%d %lx %s", step, sum, line);
        fflush(stdout);
        change_files(step, sum);
        if (count > 2 && step == atoi(arguments[2])) *(volatile int *)NULL = 0;
        pthread_barrier_wait(&everyone);
    }
    for (int index = 0; index < THREADS; index++) pthread_join(threads[index], &result), printf("%p\n", result);
    return 3;
}
