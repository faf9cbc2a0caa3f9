// Ranks with no handling of failure, whose output and files depend on all that they have done.
//
// In each step they compute on a grid between barriers of all, move money under nested locks, and meet in pairs. Each keeps
// a list in its own heap and a file of its own open, and has a second thread that appends to another. Rank 0 reads a
// line, and prints one in two pieces. The last two ranks end a third and two thirds of the way through.
// Its argument is the number of steps.
#include <fcntl.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 30000, ACCOUNTS = 8, TRANSFERS = 10, BLOCKS = 2000 };

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), abort()))

static struct {
    pthread_mutex_t accounts[ACCOUNTS];
    pthread_barrier_t pair;
    uint64_t balances[ACCOUNTS], grids[2][CELLS];
} *shared;
static pthread_mutex_t recursive;
static int me, steps;

static uint64_t mix(uint64_t value) {
    value *= 0x9E3779B97F4A7C15;
    return value ^ value >> 29;
}

static void transfer(uint64_t dice) {
    int from = dice % (ACCOUNTS - 1), to = from + 1 + (dice >> 8) % (ACCOUNTS - 1 - from);
    pthread_mutex_lock(&shared->accounts[from]);
    shared->balances[from] -= dice >> 40;
    pthread_mutex_lock(&shared->accounts[to]);
    shared->balances[to] += dice >> 40;
    pthread_mutex_unlock(&shared->accounts[to]);
    pthread_mutex_unlock(&shared->accounts[from]);
}

// Spends its time in libc's allocator, where a pause will find it.
static uint64_t churn(uint64_t dice) {
    static uint64_t *blocks[BLOCKS];
    for (int count = 0; count < 10 * BLOCKS; count++) {
        uint64_t **block = &blocks[(dice = mix(dice + 1)) % BLOCKS];
        dice += *block ? **block : 0;
        free(*block);
        CHECK(*block = malloc(8 + (dice >> 53)));
        **block = dice;
    }
    return dice;
}

static void *keep_diary(void *name) {
    for (int entry = 0; entry < steps; entry++) {
        int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
        CHECK(dprintf(file, "%d\n", entry) > 0 && close(file) == 0 && usleep(3000) == 0);
    }
    return NULL;
}

static void report(int step, int workers) {
    char line[64] = "no input\n";
    uint64_t sum = 0;
    for (int cell = 0; cell < CELLS; cell += 97) sum = mix(sum + shared->grids[1 - step % 2][cell]);
    for (int account = 0; account < ACCOUNTS; account++) sum = mix(sum + shared->balances[account]);
    printf("%d %d %lx ", step, workers, sum), fflush(stdout);
    CHECK(usleep(5000) == 0 && (fgets(line, sizeof line, stdin) || feof(stdin)));
    fputs(line, stdout), fflush(stdout);
    FILE *next = fopen("next", "w");
    CHECK(next && fprintf(next, "%lx\n", sum) > 0 && fclose(next) == 0 && rename("next", "latest") == 0);
}

int main(int count, char **arguments) {
    char name[16], diary[16];
    pthread_t second;
    pthread_mutexattr_t kind;
    me = lockclock_rank(), steps = atoi(arguments[1]);
    shared = lockclock_region("all", sizeof *shared);
    snprintf(name, sizeof name, "rank-%d", me), snprintf(diary, sizeof diary, "diary-%d", me);
    FILE *own = fopen(name, "w");
    CHECK(own && pthread_create(&second, NULL, keep_diary, diary) == 0);
    pthread_mutexattr_init(&kind), pthread_mutexattr_settype(&kind, PTHREAD_MUTEX_RECURSIVE);
    pthread_mutex_init(&recursive, &kind);
    if (me == 0) pthread_barrier_init(&shared->pair, NULL, 2);
    uint64_t dice = me;
    for (int step = 0, workers; step < steps && me < (workers = lockclock_ranks() - 3 * step / steps); step++) {
        CHECK(lockclock_barrier() == 0);
        uint64_t *old = shared->grids[step % 2], *new = shared->grids[1 - step % 2];
        for (int cell = me * CELLS / workers; cell < (me + 1) * CELLS / workers; cell++)
            new[cell] = mix(old[(cell + 1) % CELLS] + old[cell] + old[(cell + CELLS - 700) % CELLS] + 1);
        for (int count = 0; count < TRANSFERS; count++) transfer(dice = mix(dice + 1));
        if (me == 1) CHECK(pthread_mutex_lock(&recursive) == 0 && usleep(1000) == 0 && pthread_mutex_unlock(&recursive) == 0);
        fprintf(own, "%d %lx\n", step, dice = churn(dice));
        if (me == 1 || me == 2) pthread_barrier_wait(&shared->pair);
        CHECK(lockclock_barrier() == 0);
        if (me == 0) report(step, workers);
    }
    pthread_join(second, NULL);
}
