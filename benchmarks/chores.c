// The three uses of mutexes in habits.c, each built another way, so that no gain is tuned to one program. --work chooses one:
//
// 1. Tiles. Locks, counts and pixels lie in three places, and a few tiles get most strokes. A section repaints three rows on three pages.
// 2. Mail. Hundreds of threads share one ring of letters of any length. A section posts one, or takes the oldest and clears its bytes.
// 3. Bank. Accounts are packed records of 13 bytes, a few of them busy. A transfer holds two, and within those each one's branch in turn.
//
// sections.h says what it prints, and section_costs.py runs it on emulated machines.
#include "sections.h"

static long tiles = 4000, tile_kb = 1024, ring_kb = 2048, backlog = 300, accounts = 30000, branches = 1500;

// Item k of `count` is drawn in proportion to about (k + 3) to the power of -skew.
static long skewed(Thread *t, long count, double skew) {
    double power = 1 - skew, first = pow(3, power), last = pow(count + 3, power);
    long item = (long)pow(first + (last - first) * (roll(t, 1 << 30) / 0x1p30), 1 / power) - 3;
    return item < 0 ? 0 : item % count;
}

// ---- Tiles

enum { SPOTS = 24, ROWS = 3, ROW_WORDS = 22 };

typedef struct { long strokes; uint16_t by_spot[SPOTS]; } Tally;

static struct { pthread_mutex_t mutex; char padding[88]; } *tile_lock;
static Tally **tally;
static uint32_t **pixels;

static uint32_t *row_of(long tile, long spot, long row) {
    long band = tile_kb * 256 / ROWS, place = band / SPOTS;
    return pixels[tile] + row * band + spot * place + hash(tile * SPOTS + spot) % (place - ROW_WORDS);
}

static uint32_t colour(uint16_t strokes, long word) { return strokes ? hash(strokes * 128 + word) : 0; }

static void paint(Thread *t) {
    long tile = skewed(t, tiles, 0.6) * 2477 % tiles, spot = skewed(t, SPOTS, 0.8), differs = 0;

    uint64_t asked = ticks();
    pthread_mutex_lock(&tile_lock[tile].mutex);
    uint64_t granted = ticks();
    uint16_t before = tally[tile]->by_spot[spot]++;
    for (long row = 0; row < ROWS; row++) {
        uint32_t *words = row_of(tile, spot, row);
        for (long i = 0; i < ROW_WORDS; i++) {
            differs |= words[i] != colour(before, row * ROW_WORDS + i);
            words[i] = colour(before + 1, row * ROW_WORDS + i);
        }
    }
    tally[tile]->strokes++;
    uint64_t done = ticks();
    pthread_mutex_unlock(&tile_lock[tile].mutex);
    t->errors += differs;
    count_sections(t, 1, asked, granted, done);
}

static void begin_tiles(void) {
    require(tiles > 0 && tiles % 2477 && tile_kb >= 16, "those sizes do not fit together");
    tile_lock = zeroed(tiles, sizeof *tile_lock), tally = zeroed(tiles, sizeof *tally), pixels = zeroed(tiles, sizeof *pixels);
    for (long tile = 0; tile < tiles; tile++) {
        pthread_mutex_init(&tile_lock[tile].mutex, NULL);
        tally[tile] = zeroed(1, sizeof(Tally)), pixels[tile] = zeroed(tile_kb, 1024);
    }
}

static long end_tiles(long *busiest) {
    long strokes = 0;
    for (long tile = 0; tile < tiles; tile++) {
        strokes += tally[tile]->strokes;
        if (tally[tile]->strokes > *busiest) *busiest = tally[tile]->strokes;
    }
    return strokes;
}

// ---- Mail

enum { SHORTEST = 24, LONGEST = 900 };

typedef struct { long head, tail, posted, taken; double last_posted; pthread_mutex_t lock; uint16_t *by_sender; uint8_t ring[]; } Box;
typedef struct __attribute__((packed)) { uint32_t serial; uint16_t length, sender; } Envelope;  // its text follows from those

static Box *box;

static uint8_t *ring_byte(long at) { return &box->ring[at % (ring_kb * 1024)]; }

static uint8_t letter_byte(const Envelope *envelope, long i) {
    return i < (long)sizeof *envelope ? ((const uint8_t *)envelope)[i] : hash(envelope->serial + i / 8) >> i % 8 * 8 | 1;
}

// These two give whether something was wrong.
static int post(long sender, long length) {
    Envelope envelope = {box->posted++, length, sender};
    int is_wrong = 0;
    for (long i = 0; i < length; i++) is_wrong |= *ring_byte(box->head + i), *ring_byte(box->head + i) = letter_byte(&envelope, i);
    box->head += length, box->by_sender[sender]++;
    if (envelope.serial % 4 == 0) {
        double time = now();
        is_wrong |= time < box->last_posted;
        box->last_posted = time;
    }
    return is_wrong;
}

static int take(void) {
    Envelope envelope;
    for (size_t i = 0; i < sizeof envelope; i++) ((uint8_t *)&envelope)[i] = *ring_byte(box->tail + i);
    int is_wrong = envelope.serial != (uint32_t)box->taken++ || envelope.sender >= threads;
    for (long i = 0; i < envelope.length; i++) is_wrong |= *ring_byte(box->tail + i) != letter_byte(&envelope, i), *ring_byte(box->tail + i) = 0;
    box->tail += envelope.length;
    return is_wrong || !box->by_sender[envelope.sender]--;
}

static void handle_mail(Thread *t) {
    long length = SHORTEST + skewed(t, LONGEST - SHORTEST, 0.7), wished = backlog / 2 + roll(t, backlog);
    // One thread in four has other things to do.
    if (t->number % 4 == 3 && !roll(t, 3)) nanosleep(&(struct timespec){.tv_nsec = roll(t, 2000000)}, NULL);

    uint64_t asked = ticks();
    pthread_mutex_lock(&box->lock);
    uint64_t granted = ticks();
    int is_wrong = box->posted - box->taken <= wished ? post(t->number, length) : take();
    uint64_t done = ticks();
    pthread_mutex_unlock(&box->lock);
    t->errors += is_wrong;
    count_sections(t, 1, asked, granted, done);
}

static void begin_mail(void) {
    require(backlog > 0 && 2 * backlog * LONGEST <= ring_kb * 1024 && threads < 1 << 16, "the ring is too small for that backlog");
    box = zeroed(1, sizeof *box + ring_kb * 1024);
    box->by_sender = zeroed(threads, sizeof *box->by_sender);
    pthread_mutex_init(&box->lock, NULL);
}

static long end_mail(long *busiest) {
    *busiest = box->posted + box->taken;
    while (box->taken < box->posted) final_errors += take();
    for (long sender = 0; sender < threads; sender++) final_errors += box->by_sender[sender];
    return *busiest;
}

// ---- Bank

typedef struct __attribute__((packed)) { uint8_t seal; int32_t balance; uint32_t entries; uint16_t branch, last_peer; } Account;

static Account *account;
static pthread_mutex_t *account_lock, *branch_lock;
static int16_t *holdings;  // by branch, like the next: what its accounts add up to
static uint32_t *bookings;

static uint8_t seal_of(const Account *it) { return hash((uint32_t)it->balance * 65599u + it->entries * 257u + it->last_peer); }

static int book(long number, long peer, int amount) {
    Account *it = &account[number];
    int is_wrong = it->seal != seal_of(it);
    it->balance += amount, it->entries++, it->last_peer = peer, it->seal = seal_of(it);
    pthread_mutex_lock(&branch_lock[it->branch]);
    holdings[it->branch] += amount, bookings[it->branch]++;
    pthread_mutex_unlock(&branch_lock[it->branch]);
    return is_wrong;
}

static void transfer(Thread *t) {
    long from = skewed(t, accounts, 0.85) * 4799 % accounts, to = (from + 1 + roll(t, accounts - 1)) % accounts;
    long lower = from < to ? from : to, higher = from + to - lower, amount = 1 + roll(t, 500);

    uint64_t asked = ticks();
    pthread_mutex_lock(&account_lock[lower]);
    pthread_mutex_lock(&account_lock[higher]);
    uint64_t granted = ticks();
    int is_wrong = book(from, to, -amount) | book(to, from, amount);
    uint64_t done = ticks();
    pthread_mutex_unlock(&account_lock[lower]);
    pthread_mutex_unlock(&account_lock[higher]);
    t->errors += is_wrong;
    count_sections(t, 4, asked, granted, done);
}

static void begin_bank(void) {
    require(accounts > 1 && accounts % 4799 && 0 < branches && branches < 1 << 16, "those sizes do not fit together");
    account = zeroed(accounts, sizeof *account), account_lock = zeroed(accounts, sizeof *account_lock);
    branch_lock = zeroed(branches, sizeof *branch_lock);
    holdings = zeroed(branches, sizeof *holdings), bookings = zeroed(branches, sizeof *bookings);
    for (long i = 0; i < branches; i++) pthread_mutex_init(&branch_lock[i], NULL);
    for (long i = 0; i < accounts; i++) {
        pthread_mutex_init(&account_lock[i], NULL);
        account[i].branch = hash(seed + i) % branches, account[i].seal = seal_of(&account[i]);
    }
}

static long end_bank(long *busiest) {
    long sections = 0, money = 0;
    for (Account *it = account; it < account + accounts; it++) {
        final_errors += it->seal != seal_of(it);
        money += it->balance, sections += it->entries, holdings[it->branch] -= it->balance;
        if (it->entries > *busiest) *busiest = it->entries;
    }
    for (long i = 0; i < branches; i++) {
        final_errors += holdings[i] != 0, sections += bookings[i];
        if (bookings[i] > *busiest) *busiest = bookings[i];
    }
    final_errors += money != 0;
    return sections;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){COMMON_OPTIONS, {"--tiles", &tiles}, {"--tile-kb", &tile_kb}, {"--ring-kb", &ring_kb},
        {"--backlog", &backlog}, {"--accounts", &accounts}, {"--branches", &branches}, {NULL, NULL}});
    static const Work works[] = {
        {"tiles", begin_tiles, paint, end_tiles}, {"mail", begin_mail, handle_mail, end_mail}, {"bank", begin_bank, transfer, end_bank}};
    return run_work(works, 3);
}
