/* Ranks that take turns to dab a few bytes on a large map, and compare its pages with a private copy.
 *
 *     atlas locks=1 kilobytes=5000 every=1 dabs=1 looks=20 naps=1 barriers=0 round_ms=100
 *
 * Each lock guards a map, of which one page in `every` is written. What a section writes follows from the version
 * that it makes, so anyone can work out the whole map of any version. `looks` sections in a hundred only read. With
 * `naps`, some ranks stay away for long. The records are those of ledger.c, for history.py, with every section in them.
 */
#include "client.h"

enum { MOST = 64, LONGEST_DAB = 320, SPLASH_EVERY = 64, SPLASH = 20, SAMPLES = 3, SWEEP_EVERY = 500 };
enum { LINGER_EVERY = 64, LINGER_US = 2000, NAPPER_EVERY = 5, NAP_US = 400000 };

struct head { uint32_t version, writer, section; };
struct dab { long at, length; uint64_t ink; };

static struct index {
    pthread_mutex_t locks[MOST];
    struct head heads[MOST];
} *atlas;

static struct ending {
    pthread_mutex_t lock;
    int last_round;
} *ending;

static struct worker me;
static struct { uint8_t *bytes; uint32_t version; } copies[MOST];
static uint8_t *maps;
static long pages;
static int locks, every, dabs, looks, naps, barriers, round_ms, round_number, sections;

static uint8_t *map(int lock) { return maps + lock * pages * PAGE; }
static int dabs_of(uint32_t version) { return mix(3, version) % SPLASH_EVERY ? dabs : SPLASH * dabs; }

/* A dab may run over into the next page. */
static struct dab dab_of(int lock, uint32_t version, int number) {
    uint64_t ink = mix(mix(lock + 1, version), number);
    long at = mix(ink, 1) % ((pages + every - 1) / every) * every * PAGE + mix(ink, 2) % PAGE;
    long length = 1 + mix(ink, 3) % LONGEST_DAB, room = pages * PAGE - at;
    return (struct dab){at, length < room ? length : room, ink};
}

static void paint(uint8_t *bytes, int lock, uint32_t version) {
    for (int number = 0; number < dabs_of(version); number++) {
        struct dab dab = dab_of(lock, version, number);
        for (long at = 0; at < dab.length; at++) bytes[dab.at + at] = dab.ink * (2 * at + 1) >> 40;
    }
}

static void compare(int lock, long page) {
    const uint8_t *seen = map(lock) + page * PAGE, *wanted = copies[lock].bytes + page * PAGE;
    if (!memcmp(seen, wanted, PAGE)) return;
    int at = 0;
    while (at < PAGE - 1 && seen[at] == wanted[at]) at++;
    REQUIRE(&me, 0, "2 byte %d of page %ld of map %d is %d, not %d of version %u", at, page, lock, seen[at], wanted[at],
            copies[lock].version);
}

/* Compares pages that were just written, those that a dead holder would have written, and any others. */
static void check(int lock, int whole) {
    uint32_t version = atlas->heads[lock].version, known = copies[lock].version;
    REQUIRE(&me, version >= known, "5 map %d went back from %u to %u", lock, known, version);
    while (copies[lock].version < version) paint(copies[lock].bytes, lock, ++copies[lock].version);
    compare(lock, dab_of(lock, version + 1, 0).at / PAGE);
    if (draw(&me, 2)) compare(lock, dab_of(lock, version, draw(&me, dabs_of(version))).at / PAGE);
    for (int left = draw(&me, SAMPLES + 1); left; left--)
        compare(lock, dab_of(lock, draw(&me, version + 1), 0).at / PAGE);
    for (long page = 0; whole && page < pages; page++) compare(lock, page);
}

static void record_head(const char *start, int lock) {
    struct head head = atlas->heads[lock];
    record(&me, "%s %d %u %u %u 0\n", start, lock, head.version, head.writer, head.section);
}

static void section(int lock, int writes) {
    char start[LINE];
    struct head *head = &atlas->heads[lock];
    sprintf(start, "A %ld %d %d", now(), round_number, writes);
    acquire(&me, &atlas->locks[lock]);
    check(lock, !draw(&me, SWEEP_EVERY));
    sections++, record_head(start, lock);
    if (writes) {
        paint(map(lock), lock, head->version + 1);
        if (!draw(&me, LINGER_EVERY)) usleep(LINGER_US);
        *head = (struct head){head->version + 1, me.id, sections};
    }
    record(&me, "U\n");
    release(&me, &atlas->locks[lock]);
    record(&me, "S %ld\n", now());
}

/* Unlocked, between two barriers. */
static void glance(int whole) {
    char start[LINE];
    sprintf(start, "V %d", round_number);
    meet(&me, NULL, 2 * round_number);
    for (int lock = 0; lock < locks; lock++)
        if (whole || draw(&me, 2)) check(lock, whole), record_head(start, lock);
    meet(&me, NULL, 2 * round_number + 1);
}

/* With barriers, whoever first wants to stop names the next round as the last, so that all agree. */
static int is_last_round(void) {
    int wanted = wants_to_stop(&me);
    if (!barriers) return wanted;
    acquire(&me, &ending->lock);
    if (wanted && !ending->last_round) ending->last_round = round_number + 1;
    int last = ending->last_round;
    release(&me, &ending->lock);
    return last && round_number >= last;
}

static void work(void) {
    for (int last = 0; !last;) {
        round_number += barriers, last = is_last_round();
        for (long end = now() + 1000 * round_ms; now() < end;) {
            section(draw(&me, locks), draw(&me, 100) >= looks);
            if (naps && me.index % NAPPER_EVERY == NAPPER_EVERY - 1)
                usleep(draw(&me, barriers ? 1000 * round_ms : NAP_US));
        }
        record(&me, "C %d\n", sections);
        if (barriers) glance(0);
    }
}

/* Half of the ranks read all the maps under their locks, and the others after the barrier alone. */
static void audit(void) {
    meet(&me, NULL, -1);
    for (int lock = 0; lock < locks; lock++) {
        if (me.index % 2) acquire(&me, &atlas->locks[lock]);
        check(lock, 1), record_head("F", lock);
        if (me.index % 2) release(&me, &atlas->locks[lock]);
    }
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    locks = atoi(setting("locks", "1")), pages = atol(setting("kilobytes", "5000")) * 1024 / PAGE;
    every = atoi(setting("every", "1")), dabs = atoi(setting("dabs", "1")), looks = atoi(setting("looks", "20"));
    naps = atoi(setting("naps", "1")), barriers = atoi(setting("barriers", "0"));
    round_ms = atoi(setting("round_ms", "100"));
    if (locks > MOST || !pages) return fputs("the maps do not fit\n", stderr), 2;
    atlas = shared("index", sizeof *atlas, 1), ending = shared("ending", sizeof *ending, 0);
    maps = shared("maps", locks * pages * PAGE, 1);
    for (int lock = 0; lock < locks; lock++) copies[lock].bytes = calloc(pages, PAGE);
    me = open_record(lockclock_rank());
    record(&me, "W %d %d here\n", me.id, first_worker);
    if (first_worker) glance(me.index % 2);
    round_number = !barriers;
    work();
    audit();
    record(&me, "E\n");
}
