/* A client that moves money between accounts and records what it wrote and got back, for history.py.
 *
 *     ledger FOLDER SECONDS RECORDED_PER_SECOND ROUND_MS FIRST_WORKER [THREADS]
 *
 * It is a program of ranks, or with -DTHREADS a plain threads program. It ends after SECONDS, or once
 * FOLDER/stop exists. Sections on the first accounts are paced and recorded; the others run flat out and are
 * checked on the spot. Each line is written before the worker goes on, so a killed worker's record is whole:
 *
 *     W worker run clock             A time round amount (account version writer section balance)...
 *     U  (the unlock begins)         S time  (it has returned)
 *     N round  (its note is saved)   B barrier result (worker:note:post that are behind)...
 *     V round account version writer section balance  (read unlocked, between two barriers)
 *     F account version writer section balance  (the final audit)     T total of all balances
 *     C sections so far              X promise complaint              E  (a good end)
 */
#define _GNU_SOURCE
#include "accounts.h"
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#ifdef THREADS
enum { RANKS = 0 };
#else
#include <lockclock.h>
enum { RANKS = 1 };
#endif

enum { TICKS_PER_S = 10000, LINE = 32768, QUIET_EVERY = 4, GLANCES = 4, LINGER_US = 3000 };
enum { HOT_EVERY = 4, HOT = 3 }; /* in some rounds, all crowd round a few locks */

/* Notes are written under any lock and posts under none. Rounds alternate, so reading them is no race. */
struct board {
    pthread_mutex_t lock;
    int last_round;
    pthread_barrier_t barrier;
    struct { uint16_t note, post; } slots[2][MAX_WORKERS];
};

struct worker {
    int id, index, file, round;
    unsigned random;
    uint32_t recorded, own_writes[ACCOUNTS];
    long sections;
};

static struct bank *bank;
static struct board *board;
static const char *folder;
static int seconds, recorded_per_s, round_ms, first_worker, workers;

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * TICKS_PER_S + time.tv_nsec / (1000000000 / TICKS_PER_S);
}

__attribute__((format(printf, 2, 3))) static void record(struct worker *me, const char *format, ...) {
    char line[LINE];
    va_list arguments;
    va_start(arguments, format);
    int length = vsnprintf(line, sizeof line, format, arguments);
    va_end(arguments);
    if (write(me->file, line, length) != length) abort();
}

static void complain(struct worker *me, const char *complaint, int account) {
    if (!complaint) return;
    record(me, "X %s (account %d, round %d)\n", complaint, account, me->round);
    exit(3);
}

static int draw(struct worker *me, int below) { return rand_r(&me->random) % below; }

static void acquire(struct worker *me, pthread_mutex_t *lock) {
    if (pthread_mutex_lock(lock)) complain(me, "5 a reachable lock gave an error", -1);
}

static void release(struct worker *me, pthread_mutex_t *lock) {
    if (pthread_mutex_unlock(lock)) complain(me, "1 an unlock returned an error", -1);
}

static void check(struct worker *me, int account) {
    complain(me, check_account(bank, account, me->id, me->own_writes[account]), account);
}

static int describe(char *into, int account) {
    struct head head = bank->heads[account];
    return sprintf(into, " %d %u %u %u %d", account, head.version, head.writer, head.section, head.balance);
}

static void change(struct worker *me, int account, int amount, int linger) {
    struct head *head = &bank->heads[account];
    *head = (struct head){head->version + 1, me->recorded, me->id, head->balance + amount, head->odd + 1};
    write_body(bank, account, 0, BODY / 2);
    if (linger) usleep(LINGER_US); /* so that faults often find a section half made */
    write_body(bank, account, BODY / 2, BODY);
    bank->tallies[account][me->id]++;
    me->own_writes[account]++;
}

/* One section: a look (amount 0), a rewrite of one account, or a transfer under nested locks. */
static void section(struct worker *me, int recorded) {
    int from = recorded ? 0 : RECORDED, span = recorded ? RECORDED : ACCOUNTS - RECORDED;
    if (me->round % HOT_EVERY == HOT_EVERY - 1) span = HOT;
    int kind = draw(me, 8), one = from + draw(me, span), other = from + draw(me, span);
    int held = kind > 5 && one != other ? 2 : 1, amount = kind ? 1 + draw(me, 9) : 0;
    int accounts[2] = {held == 2 && other < one ? other : one, other < one ? one : other};
    char seen[128], *end = seen;
    long began = recorded ? now() : 0;
    for (int i = 0; i < held; i++) {
        acquire(me, &bank->locks[accounts[i]]);
        check(me, accounts[i]);
        if (recorded) end += describe(end, accounts[i]);
    }
    if (recorded) me->recorded++, record(me, "A %ld %d %d%s\n", began, me->round, amount, seen);
    for (int i = 0; i < held && amount; i++)
        change(me, accounts[i], held == 1 ? 0 : i ? amount : -amount, recorded && !draw(me, 4));
    if (recorded) record(me, "U\n");
    int first = draw(me, held);
    release(me, &bank->locks[accounts[first]]);
    if (recorded) record(me, "S %ld\n", now());
    if (held == 2) release(me, &bank->locks[accounts[!first]]);
    me->sections++;
}

static int barrier(void) {
#ifdef THREADS
    int result = pthread_barrier_wait(&board->barrier);
    return result == PTHREAD_BARRIER_SERIAL_THREAD ? 0 : result;
#else
    return lockclock_barrier();
#endif
}

/* Whether barriers still wait for all the living: one of threads does so only until a death. */
static int still_orders(int result) { return !result || (RANKS && result == EOWNERDEAD); }

static void glance(struct worker *me, int account) {
    char seen[64];
    check(me, account);
    describe(seen, account);
    if (account < RECORDED) record(me, "V %d%s\n", me->round, seen);
}

/* Ends a round, and returns whether barriers can still be used. */
static int meet(struct worker *me) {
    __typeof__(board->slots[0][0]) *slots = board->slots[me->round % 2];
    pthread_mutex_t *any = &bank->locks[RECORDED + draw(me, ACCOUNTS - RECORDED)];
    acquire(me, any);
    slots[me->index].note = me->round;
    release(me, any);
    record(me, "N %d\n", me->round);
    slots[me->index].post = me->round;
    int result = barrier();
    if (!still_orders(result)) return 0;
    char behind[LINE - 64] = "", *end = behind;
    for (int i = 0; i < workers; i++)
        if (slots[i].note != me->round || slots[i].post != me->round)
            end += sprintf(end, " %d:%d:%d", first_worker + i, slots[i].note, slots[i].post);
    record(me, "B %d %d%s\n", 2 * me->round, result, behind);
    /* Not for threads: a death would let the others through the second barrier while this one still reads. */
    if (!RANKS || me->round % QUIET_EVERY) return 1;
    for (int i = 0; i < GLANCES; i++) glance(me, draw(me, RECORDED)), glance(me, draw(me, ACCOUNTS));
    record(me, "B %d %d\n", 2 * me->round + 1, barrier());
    return 1;
}

/* Whoever first wants to stop names the next round as the last, so that all agree. */
static int last_round(struct worker *me, long deadline) {
    char stop[4096];
    snprintf(stop, sizeof stop, "%s/stop", folder);
    int wanted = now() > deadline || !access(stop, F_OK);
    acquire(me, &board->lock);
    if (wanted && !board->last_round) board->last_round = me->round + 1;
    int last = board->last_round;
    release(me, &board->lock);
    return last && me->round >= last;
}

static void work(struct worker *me) {
    long deadline = now() + (long)seconds * TICKS_PER_S, due = 0;
    for (int meeting = 1, last = 0; !last;) {
        me->round++;
        last = last_round(me, deadline);
        for (long time, end = now() + round_ms * (TICKS_PER_S / 1000); (time = now()) < end;) {
            section(me, time >= due);
            if (time >= due) due = now() + TICKS_PER_S / recorded_per_s;
        }
        record(me, "C %ld\n", me->sections);
        if (meeting) meeting = meet(me);
    }
}

/* Reads every account unlocked, which the barrier or join before it allows, and a share of them locked. */
static void audit(struct worker *me, int stride) {
    long total = 0;
    char seen[64];
    for (int account = 0; account < ACCOUNTS; account++) {
        struct head unlocked = bank->heads[account];
        total += unlocked.balance;
        check(me, account);
        if (account >= RECORDED && account % stride != me->index % stride) continue;
        acquire(me, &bank->locks[account]);
        check(me, account);
        complain(me, check_tallies(bank, account), account);
        if (bank->heads[account].version != unlocked.version) complain(me, "4 a lock showed more", account);
        describe(seen, account);
        release(me, &bank->locks[account]);
        if (account < RECORDED) record(me, "F%s\n", seen);
    }
    record(me, "T %ld\n", total);
}

static void enrol(struct worker *me, int index) {
    char path[4096], host[256] = "";
    *me = (struct worker){.id = first_worker + index, .index = index};
    me->random = me->id * 7919 + 1;
    snprintf(path, sizeof path, "%s/%d.record", folder, me->id);
    me->file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (me->file < 0 || me->id >= MAX_WORKERS) perror(path), exit(2);
    gethostname(host, sizeof host - 1);
    record(me, "W %d %d %s\n", me->id, first_worker, host);
}

#ifdef THREADS
static void *thread(void *index) {
    struct worker me;
    enrol(&me, (intptr_t)index);
    work(&me);
    record(&me, "E\n");
    return NULL;
}

static void run(struct worker *me) {
    static struct board global;
    pthread_t threads[MAX_WORKERS];
    board = &global;
    bank = calloc(1, sizeof *bank);
    pthread_barrier_init(&board->barrier, NULL, workers);
    enrol(me, workers);
    for (intptr_t i = 0; i < workers; i++)
        if (pthread_create(&threads[i], NULL, thread, (void *)i)) exit(2);
    for (int i = 0; i < workers; i++) pthread_join(threads[i], NULL);
    audit(me, 1);
}
#else
static void run(struct worker *me) {
    workers = lockclock_ranks();
    bank = lockclock_region("bank", sizeof *bank);
    board = lockclock_scratch("board", sizeof *board);
    if (!bank || !board) perror("region"), exit(2);
    enrol(me, lockclock_rank());
    if (first_worker) /* a resumed job must show all saved writes at once */
        for (int account = 0; account < ACCOUNTS; account++) glance(me, account);
    barrier();
    work(me);
    audit(me, workers < 16 ? 2 : workers / 8);
}
#endif

int main(int count, char **arguments) {
    if (count < 6) return fputs("ledger FOLDER SECONDS RECORDED_PER_S ROUND_MS FIRST [THREADS]\n", stderr), 2;
    folder = arguments[1];
    seconds = atoi(arguments[2]);
    recorded_per_s = atoi(arguments[3]);
    round_ms = atoi(arguments[4]);
    first_worker = atoi(arguments[5]);
    workers = count > 6 ? atoi(arguments[6]) : 0;
    struct worker me;
    run(&me);
    record(&me, "E\n");
}
