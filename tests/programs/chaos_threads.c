/* The workload of `lockclock chaos` as a plain threads program: `lockclock chaos --threads ./chaos_threads`.
 * It keeps the records that crates/workloads/src/chaos/record.rs defines, for the same checker.
 *
 * main starts a team, which plays rounds until its barrier reports a death, and then starts the next. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { QUEUE, CONTROL, FIRST_ACCOUNT, SMALL_CELLS = 32, CELLS = SMALL_CELLS + 6 };
enum { MOST_SEATS = 256, LONGEST_BURST = 200, PEEKS = 12, CONSUMERS = 2, LONGEST_PAUSE_MICROS = 2000 };
static const long burst_millis[5] = {0, 150, 5, 40, 150};
static const size_t large_sizes[CELLS - SMALL_CELLS] = {321, 1001, 3001, 9001, 20001, 70001};

struct __attribute__((packed)) cell {
    uint64_t sum, number;
    uint32_t worker, step;
    int64_t balance;
    unsigned char body[];
};

/* The body of the queue's cell. It starts empty in each round. */
struct __attribute__((packed)) queue {
    uint64_t round;
    unsigned char brought, taken;
};

/* Small cells lie end to end among the globals, and large ones in the heap. */
static unsigned char small[SMALL_CELLS * 60];
static struct cell *cells[CELLS];
static size_t sizes[CELLS];
static pthread_mutex_t locks[CELLS];
static pthread_cond_t arrival = PTHREAD_COND_INITIALIZER;
static uint64_t notes[MOST_SEATS];
static const char *folder;
static unsigned seed, seats;

struct player {
    uint32_t worker, seat;
    uint64_t first_barrier;
    pthread_barrier_t *team;
};

static __thread struct {
    uint32_t worker, step;
    uint64_t barrier;
    unsigned random;
    int record;
} me;

static unsigned below(unsigned limit) { return rand_r(&me.random) % limit; }

static long micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void dawdle(void) {
    if (below(4) == 0) usleep(below(LONGEST_PAUSE_MICROS));
}

/* ---- The record ---- */

static void __attribute__((format(printf, 1, 2))) record(const char *format, ...) {
    char event[256], line[300];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(event, sizeof event, format, arguments);
    va_end(arguments);
    int length = snprintf(line, sizeof line, "[%ld,%s]\n", micros(), event);
    if (write(me.record, line, length) != length) abort();
}

static void start_record(uint32_t worker) {
    char path[4096], clock[37] = "";
    int boot_id = open("/proc/sys/kernel/random/boot_id", O_RDONLY);
    if (read(boot_id, clock, sizeof clock - 1) < 0) abort();
    close(boot_id);
    snprintf(path, sizeof path, "%s/worker-%u.record", folder, worker);
    me.record = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
    me.worker = worker;
    me.random = seed + worker * 7919;
    record("{\"start\":[%u,\"%s\"]}", worker, clock);
}

#define VERSION "{\"number\":%" PRIu64 ",\"worker\":%u,\"step\":%u,\"balance\":%" PRId64 "}"
#define VERSION_OF(cell) (cell)->number, (cell)->worker, (cell)->step, (cell)->balance

/* ---- Cells ---- */

static uint64_t checksum(int id) {
    const unsigned char *bytes = (unsigned char *)cells[id];
    uint64_t sum = 0;
    for (size_t i = sizeof sum; i < sizes[id]; i++) sum = (sum ^ bytes[i]) * 0x100000001b3;
    return sum;
}

static void invert(void *start, size_t length) {
    for (volatile unsigned char *byte = start; length--; byte++) *byte = ~*byte;
}

static void inspect(const char *how, int id) {
    struct cell header = *cells[id];
    const char *state = header.sum == checksum(id) ? "whole" : header.number > INT64_MAX ? "draft" : "torn";
    if (*state == 'd') invert(&header, sizeof header);
    record("{\"%s\":[%d,{\"%s\":" VERSION "}]}", how, id, state, VERSION_OF(&header));
    if (*state != 'w') exit(1);
}

/* A part of a cell's body that a section changes. */
struct edit {
    int id;
    size_t offset, length;
};

/* Turns a whole version into its draft, which nobody else may ever see, and back. */
static void flip(struct edit edit) {
    invert(cells[edit.id], sizeof(struct cell));
    invert(cells[edit.id]->body + edit.offset, edit.length);
}

/* Drafts the next version, once its body has been changed. */
static struct edit draft(struct edit edit, int64_t credit) {
    struct cell *cell = cells[edit.id];
    *cell = (struct cell){0, cell->number + 1, me.worker, me.step, cell->balance + credit};
    cell->sum = checksum(edit.id);
    flip(edit);
    dawdle();
    return edit;
}

static void finish(struct edit edit) {
    flip(edit);
    record("{\"wrote\":[%d," VERSION "]}", edit.id, VERSION_OF(cells[edit.id]));
}

static struct edit scribble(int id, int64_t credit) {
    size_t room = sizes[id] - sizeof(struct cell), offset = below(room), length = below(room - offset + 1);
    for (size_t i = 0; i < length; i++) cells[id]->body[offset + i] = below(256);
    return draft((struct edit){id, offset, length}, credit);
}

static void replace(int id, const void *body, size_t length) {
    memcpy(cells[id]->body, body, length);
    finish(draft((struct edit){id, 0, length}, 0));
}

static void lock(int id) {
    record("{\"lock\":%d}", id);
    if (pthread_mutex_lock(&locks[id])) abort();
    inspect("saw", id);
}

static void unlock(int id) {
    record("\"unlock\"");
    if (pthread_mutex_unlock(&locks[id])) abort();
    me.step++;
    record("\"saved\"");
}

/* ---- A round ---- */

static int pick_account(void) { return FIRST_ACCOUNT + (below(10) ? below(CELLS - FIRST_ACCOUNT) : 0); }

static void transfer(int outer, int inner) {
    int64_t amount = below(1000);
    struct edit halves[2];
    lock(outer);
    halves[0] = scribble(outer, -amount);
    lock(inner);
    halves[1] = scribble(inner, amount);
    finish(halves[0]);
    finish(halves[1]);
    unsigned first = below(2);
    unlock(halves[first].id);
    flip(halves[!first]);
    dawdle();
    flip(halves[!first]);
    unlock(halves[!first].id);
}

static void section(void) {
    int one = pick_account(), other = pick_account();
    if (one < other && below(3)) {
        transfer(one, other);
        return;
    }
    lock(one);
    if (below(4)) finish(scribble(one, 0));
    dawdle();
    unlock(one);
}

static struct queue read_queue(void) {
    struct queue queue;
    memcpy(&queue, cells[QUEUE]->body, sizeof queue);
    return queue.round == me.barrier ? queue : (struct queue){me.barrier, 0, 0};
}

static void produce(void) {
    struct queue queue;
    for (lock(QUEUE); (queue = read_queue()).brought < CONSUMERS; lock(QUEUE)) {
        queue.brought++;
        replace(QUEUE, &queue, sizeof queue);
        pthread_cond_signal(&arrival);
        unlock(QUEUE);
    }
    unlock(QUEUE);
}

static void consume(void) {
    struct queue queue;
    for (lock(QUEUE); queue = read_queue(), queue.taken == queue.brought; inspect("saw", QUEUE)) {
        record("\"unlock\"");
        record("{\"lock\":%d}", QUEUE);
        if (pthread_cond_wait(&arrival, &locks[QUEUE])) abort();
        record("\"saved\"");
    }
    queue.taken++;
    replace(QUEUE, &queue, sizeof queue);
    unlock(QUEUE);
}

static void play_round(uint32_t seat) {
    uint64_t round = me.barrier / 2;
    long end = micros() + 1000 * burst_millis[round % 5];
    for (int left = LONGEST_BURST; left && micros() < end; left--) section();
    (seat + round) % seats < CONSUMERS ? consume() : produce();
    char stop[4096];
    snprintf(stop, sizeof stop, "%s/stop", folder);
    if (access(stop, F_OK) == 0) {
        lock(CONTROL);
        replace(CONTROL, "\1", 1);
        unlock(CONTROL);
    }
}

/* Reads cells and notes without locks, while nobody writes. True if some thread has called for the finish. */
static int look_around(void) {
    for (int i = 0; i < PEEKS; i++) {
        inspect("peeked", below(CELLS));
        unsigned seat = below(seats);
        record("{\"note\":[%u,%" PRIu64 "]}", seat, notes[seat]);
    }
    return cells[CONTROL]->body[0];
}

/* False if a thread of the team has died. */
static int pass_barrier(const struct player *player) {
    notes[player->seat] = ++me.barrier;
    record("{\"enter\":[%u,%" PRIu64 "]}", player->seat, me.barrier);
    if (pthread_barrier_wait(player->team) == EOWNERDEAD) return 0;
    record("{\"passed\":[%" PRIu64 ",false]}", me.barrier);
    return 1;
}

static void *play(void *argument) {
    const struct player *player = argument;
    start_record(player->worker);
    me.barrier = player->first_barrier;
    while (pass_barrier(player) && !look_around() && pass_barrier(player)) play_round(player->seat);
    close(me.record);
    return NULL;
}

/* ---- main ---- */

static void run_team(uint32_t generation) {
    pthread_barrier_t team;
    pthread_t threads[MOST_SEATS];
    struct player *players = calloc(seats, sizeof *players);
    pthread_barrier_init(&team, NULL, seats);
    for (uint32_t seat = 0; seat < seats; seat++) {
        players[seat] = (struct player){generation * 1000 + seat, seat, (uint64_t)generation << 32, &team};
        if (pthread_create(&threads[seat], NULL, play, &players[seat])) abort();
    }
    for (uint32_t seat = 0; seat < seats; seat++)
        if (pthread_join(threads[seat], NULL) == EOWNERDEAD) record("{\"dead\":%u}", players[seat].worker);
    /* Joining this team and creating the next is as good as a barrier. main's seat has no note. */
    uint64_t next = (uint64_t)(generation + 1) << 32;
    record("{\"enter\":[%u,%" PRIu64 "]}", seats, next);
    record("{\"passed\":[%" PRIu64 ",false]}", next);
    pthread_barrier_destroy(&team);
    free(players);
}

static int is_finished(void) {
    lock(CONTROL);
    int finished = cells[CONTROL]->body[0];
    unlock(CONTROL);
    return finished;
}

/* Null where the program runs without lockclock. */
void lockclock_handles_deaths(void) __attribute__((weak));

int main(int argc, char **argv) {
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    if (argc != 4 || (seats = atoi(argv[3])) <= CONSUMERS || seats > MOST_SEATS) {
        fprintf(stderr, "usage: %s RECORDS SEED THREADS\n", argv[0]);
        return 2;
    }
    folder = argv[1];
    seed = strtoull(argv[2], NULL, 10);
    for (int id = 0; id < CELLS; id++) {
        sizes[id] = id >= SMALL_CELLS ? large_sizes[id - SMALL_CELLS] : id % 2 ? 67 : 53;
        cells[id] = id >= SMALL_CELLS ? calloc(1, sizes[id]) : (void *)&small[id / 2 * 120 + id % 2 * 53];
        pthread_mutex_init(&locks[id], NULL);
    }
    start_record(0);
    for (uint32_t generation = 1; !is_finished(); generation++) run_team(generation);
    record("\"audit\"");
    for (int id = 0; id < CELLS; id++) {
        lock(id);
        unlock(id);
    }
    record("\"end\"");
    return 0;
}
