/* Each row has a lock, and a cell of two bytes in each of some columns, in no order. A row's cells add up to its visits.
   Each thread has a row too, which it uses with no lock. Arguments: a habit, the threads, and the turns of each.

   plain   A section visits one to three rows.
   retire  Now and then a thread retires a row, and says so under another lock. Whoever hears of it reads that row with no lock.
   phases  The threads meet a few times, and one of them then checks every row with no lock, and clears it. */
#include "threads/common.h"

enum { COLUMNS = 3, ROWS = 401, LOCKED = 380, PHASES = 4 };

static uint16_t *column[COLUMNS], *visits;
static uint8_t *is_retired;
static pthread_mutex_t *locks;
static struct { pthread_mutex_t lock; long row, visits; } news = {PTHREAD_MUTEX_INITIALIZER, -1};
static pthread_barrier_t barrier;
static long threads, turns, retires, phases, cleared;

static uint16_t *cell(long row, long index) { return &column[index][(row * (37 + index) + index) % ROWS]; }

static long checked(long row) {
    uint16_t sum = 0;
    for (long index = 0; index < COLUMNS; index++) sum += *cell(row, index);
    CHECK(sum == visits[row]);
    return sum;
}

static void visit(long row, unsigned *seed) {
    uint16_t left = 1;
    for (long index = 0; index < COLUMNS; index++) {
        uint16_t amount = index < COLUMNS - 1 ? rand_r(seed) : left;
        *cell(row, index) += amount, left -= amount;
    }
    visits[row]++;
    checked(row);
}

static long section(unsigned *seed) {
    long count = rand_r(seed) % 4 ? 1 : 2 + rand_r(seed) % 2, first = rand_r(seed) % (LOCKED - count + 1), made = 0;
    for (long row = first; row < first + count; row++) pthread_mutex_lock(&locks[row]);
    for (long row = first; row < first + count; row++)
        if (!is_retired[row]) visit(row, seed), made++;
    for (long row = first; row < first + count; row++) pthread_mutex_unlock(&locks[row]);
    return made;
}

static void retire(long row) {
    pthread_mutex_lock(&locks[row]);
    long last = checked(row);
    is_retired[row] = 1;
    pthread_mutex_unlock(&locks[row]);

    pthread_mutex_lock(&news.lock);
    long earlier = news.row, its_visits = news.visits;
    news.row = row, news.visits = last;
    pthread_mutex_unlock(&news.lock);
    CHECK(earlier < 0 || checked(earlier) == its_visits);
}

static void end_phase(void) {
    if (pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD)
        for (long row = 0; row < ROWS; row++) {
            cleared += checked(row), visits[row] = 0;
            for (long index = 0; index < COLUMNS; index++) *cell(row, index) = 0;
        }
    pthread_barrier_wait(&barrier);
}

static void *work(void *number) {
    unsigned seed = (long)number * 7919 + 1;
    long made = 0;
    for (long turn = 1; turn <= turns; turn++) {
        made += section(&seed);
        if (rand_r(&seed) % 6 == 0) visit(LOCKED + (long)number, &seed), made++;
        if (retires && turn % 200 == 0) retire(rand_r(&seed) % LOCKED);
        if (phases && turn % (turns / PHASES) == 0) end_phase();
    }
    return (void *)made;
}

int main(int argc, char **argv) {
    retires = !strcmp(argv[1], "retire"), phases = !strcmp(argv[1], "phases"), threads = atol(argv[2]), turns = atol(argv[3]);
    CHECK(threads <= ROWS - LOCKED);
    for (long index = 0; index < COLUMNS; index++) column[index] = calloc(ROWS + 2048, sizeof **column);
    visits = calloc(ROWS, sizeof *visits), is_retired = calloc(ROWS, 1), locks = calloc(ROWS, sizeof *locks);
    pthread_barrier_init(&barrier, NULL, threads);
    pthread_t workers[threads];
    long made = 0;
    for (long number = 0; number < threads; number++) workers[number] = start(work, (void *)number);
    for (long number = 0; number < threads; number++) made += (long)finish(workers[number]);
    for (long row = 0; row < ROWS; row++) made -= checked(row);
    CHECK(made == cleared);
    puts("RIGHT");
}
