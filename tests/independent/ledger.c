/* A client that moves money between accounts and records what it wrote and got back, for history.py.
 *
 *     ledger recorded_per_s=300 round_ms=150
 *
 * Sections on the first accounts are paced and recorded; the others run flat out and are checked on the spot.
 * Its record has lines of its own:
 *
 *     W worker run clock             A time round amount (account version writer section balance)...
 *     U  (the unlock begins)         S time  (it has returned)
 *     N round  (its note is saved)   B barrier result (worker:note:post that are behind)...
 *     V round account version writer section balance  (read unlocked, between two barriers)
 *     F account version writer section balance  (the final audit)     T total of all balances
 *     C sections so far              X promise complaint              E  (a good end)
 */
#include "client.h"
#include "accounts.h"

enum { TICKS_PER_S = 10000, LONG_LINE = 32768, QUIET_EVERY = 4, GLANCES = 4, LINGER_US = 3000 };
enum { HOT_EVERY = 4, HOT = 3 }; /* in some rounds, all crowd round a few locks */

/* Notes are written under any lock and posts under none. Rounds alternate, so reading them is no race. */
struct board {
    pthread_mutex_t lock;
    int last_round;
    pthread_barrier_t barrier;
    struct { uint16_t note, post; } slots[2][MAX_WORKERS];
};

struct teller {
    struct worker worker;
    int round;
    unsigned random; /* from its number alone, so that its choices can be had again */
    uint32_t recorded, own_writes[ACCOUNTS];
    long sections;
};

static struct bank *bank;
static struct board *board;
static int recorded_per_s, round_ms;

static long ticks(void) { return now() / (US_PER_S / TICKS_PER_S); }
static int pick(struct teller *me, int below) { return rand_r(&me->random) % below; }

static void complain(struct teller *me, const char *complaint, int account) {
    REQUIRE(&me->worker, !complaint, "%s (account %d, round %d)", complaint, account, me->round);
}

static void check(struct teller *me, int account) {
    complain(me, check_account(bank, account, me->worker.id, me->own_writes[account]), account);
}

static int describe(char *into, int account) {
    struct head head = bank->heads[account];
    return sprintf(into, " %d %u %u %u %d", account, head.version, head.writer, head.section, head.balance);
}

static void change(struct teller *me, int account, int amount, int linger) {
    struct head *head = &bank->heads[account];
    *head = (struct head){head->version + 1, me->recorded, me->worker.id, head->balance + amount, head->odd + 1};
    write_body(bank, account, 0, BODY / 2);
    if (linger) usleep(LINGER_US); /* so that faults often find a section half made */
    write_body(bank, account, BODY / 2, BODY);
    bank->tallies[account][me->worker.id]++;
    me->own_writes[account]++;
}

/* One section: a look (amount 0), a rewrite of one account, or a transfer under nested locks. */
static void section(struct teller *me, int recorded) {
    int from = recorded ? 0 : RECORDED, span = recorded ? RECORDED : ACCOUNTS - RECORDED;
    if (me->round % HOT_EVERY == HOT_EVERY - 1) span = HOT;
    int kind = pick(me, 8), one = from + pick(me, span), other = from + pick(me, span);
    int held = kind > 5 && one != other ? 2 : 1, amount = kind ? 1 + pick(me, 9) : 0;
    int accounts[2] = {held == 2 && other < one ? other : one, other < one ? one : other};
    char seen[128], *end = seen;
    long began = recorded ? ticks() : 0;
    for (int i = 0; i < held; i++) {
        acquire(&me->worker, &bank->locks[accounts[i]]);
        check(me, accounts[i]);
        if (recorded) end += describe(end, accounts[i]);
    }
    if (recorded) me->recorded++, record(&me->worker, "A %ld %d %d%s\n", began, me->round, amount, seen);
    for (int i = 0; i < held && amount; i++)
        change(me, accounts[i], held == 1 ? 0 : i ? amount : -amount, recorded && !pick(me, 4));
    if (recorded) record(&me->worker, "U\n");
    int first = pick(me, held);
    release(&me->worker, &bank->locks[accounts[first]]);
    if (recorded) record(&me->worker, "S %ld\n", ticks());
    if (held == 2) release(&me->worker, &bank->locks[accounts[!first]]);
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

static void glance(struct teller *me, int account) {
    char seen[64];
    check(me, account);
    describe(seen, account);
    if (account < RECORDED) record(&me->worker, "V %d%s\n", me->round, seen);
}

/* Returns whether barriers can still be used. */
static int end_round(struct teller *me) {
    __typeof__(board->slots[0][0]) *slots = board->slots[me->round % 2];
    pthread_mutex_t *any = &bank->locks[RECORDED + pick(me, ACCOUNTS - RECORDED)];
    acquire(&me->worker, any);
    slots[me->worker.index].note = me->round;
    release(&me->worker, any);
    record(&me->worker, "N %d\n", me->round);
    slots[me->worker.index].post = me->round;
    int result = barrier();
    if (!still_orders(result)) return 0;
    char line[LONG_LINE], *end = line + sprintf(line, "B %d %d", 2 * me->round, result);
    for (int i = 0; i < workers; i++)
        if (slots[i].note != me->round || slots[i].post != me->round)
            end += sprintf(end, " %d:%d:%d", first_worker + i, slots[i].note, slots[i].post);
    *end++ = '\n';
    append(&me->worker, line, end - line);
    /* Not for threads: a death would let the others through the second barrier while this one still reads. */
    if (!RANKS || me->round % QUIET_EVERY) return 1;
    for (int i = 0; i < GLANCES; i++) glance(me, pick(me, RECORDED)), glance(me, pick(me, ACCOUNTS));
    record(&me->worker, "B %d %d\n", 2 * me->round + 1, barrier());
    return 1;
}

/* Whoever first wants to stop names the next round as the last, so that all agree. */
static int last_round(struct teller *me) {
    int wanted = wants_to_stop(&me->worker);
    acquire(&me->worker, &board->lock);
    if (wanted && !board->last_round) board->last_round = me->round + 1;
    int last = board->last_round;
    release(&me->worker, &board->lock);
    return last && me->round >= last;
}

static void work(struct teller *me) {
    long due = 0;
    for (int meeting = 1, last = 0; !last;) {
        me->round++;
        last = last_round(me);
        for (long time, end = ticks() + round_ms * (TICKS_PER_S / 1000); (time = ticks()) < end;) {
            section(me, time >= due);
            if (time >= due) due = ticks() + TICKS_PER_S / recorded_per_s;
        }
        record(&me->worker, "C %ld\n", me->sections);
        if (meeting) meeting = end_round(me);
    }
}

/* Reads every account unlocked, which the barrier or join before it allows, and a share of them locked. */
static void audit(struct teller *me, int stride) {
    long total = 0;
    char seen[64];
    for (int account = 0; account < ACCOUNTS; account++) {
        struct head unlocked = bank->heads[account];
        total += unlocked.balance;
        check(me, account);
        if (account >= RECORDED && account % stride != me->worker.index % stride) continue;
        acquire(&me->worker, &bank->locks[account]);
        check(me, account);
        complain(me, check_tallies(bank, account), account);
        if (bank->heads[account].version != unlocked.version) complain(me, "4 a lock showed more", account);
        describe(seen, account);
        release(&me->worker, &bank->locks[account]);
        if (account < RECORDED) record(&me->worker, "F%s\n", seen);
    }
    record(&me->worker, "T %ld\n", total);
}

static void join_in(struct teller *me, int index) {
    char host[256] = "";
    *me = (struct teller){.worker = open_record(index), .random = (first_worker + index) * 7919 + 1};
    if (me->worker.id >= MAX_WORKERS) fputs("too many workers\n", stderr), exit(2);
    gethostname(host, sizeof host - 1);
    record(&me->worker, "W %d %d %s\n", me->worker.id, first_worker, host);
}

#ifdef THREADS
static void *thread(void *index) {
    struct teller me;
    join_in(&me, (intptr_t)index);
    work(&me);
    record(&me.worker, "E\n");
    return NULL;
}

static void run(struct teller *me) {
    static struct board global;
    pthread_t threads[MAX_WORKERS];
    board = &global;
    bank = calloc(1, sizeof *bank);
    pthread_barrier_init(&board->barrier, NULL, workers);
    join_in(me, workers);
    for (int i = 0; i < workers; i++) threads[i] = start(&me->worker, thread, i);
    for (int i = 0; i < workers; i++) pthread_join(threads[i], NULL);
    audit(me, 1);
}
#else
static void run(struct teller *me) {
    bank = shared("bank", sizeof *bank, 1);
    board = shared("board", sizeof *board, 0);
    join_in(me, lockclock_rank());
    if (first_worker) /* a resumed job must show all saved writes at once */
        for (int account = 0; account < ACCOUNTS; account++) glance(me, account);
    barrier();
    work(me);
    audit(me, workers < 16 ? 2 : workers / 8);
}
#endif

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    recorded_per_s = atoi(setting("recorded_per_s", "300"));
    round_ms = atoi(setting("round_ms", "150"));
    struct teller me;
    run(&me);
    record(&me.worker, "E\n");
}
