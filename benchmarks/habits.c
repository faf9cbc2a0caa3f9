// Three ordinary ways to use mutexes, as a plain threads program that checks itself. --work chooses one:
//
// 1. Rain. Each basin has a lock and a large map, and a few basins get most of the showers. A section wets one patch of one map.
// 2. Tape. Hundreds of threads append to one circular tape under one lock. Each notes the time, looks up an earlier entry, and keeps tallies.
// 3. Stock. Each depot has a lock, and one small cell in each of several columns. A section moves goods along one to three depots.
//    With --traded 1 those also trade their cells, so that a cell's lock keeps changing.
//
// sections.h says what it prints, and section_costs.py runs it on emulated machines.
#include "sections.h"

static long basins = 6000, map_kb = 1536, tape_kb = 768, depots = 12000, clocked = 1, traded;

// ---- Rain

enum { PATCHES = 20, SOIL = 191, SHOWER = 56 };  // patches in a map; words in a patch; words that a section changes

typedef struct { pthread_mutex_t lock; uint32_t showers; uint8_t by_patch[PATCHES]; } Basin;
typedef struct { uint32_t showers, soil[SOIL]; } Patch;  // its soil adds up to its showers

static Basin *basin;
static char *land;

static void rain(Thread *t) {
    long b = (long)(basins * pow(roll(t, 1 << 30) / 0x1p30, 2.2)) * 7919 % basins, p = roll(t, PATCHES);
    long strip = map_kb * 1024 / PATCHES / 64 * 64, from = roll(t, SOIL - SHOWER);
    Patch *patch = (Patch *)(land + (b * PATCHES + p) * strip + hash(b * PATCHES + p) % (strip - sizeof(Patch)) / 4 * 4);
    uint32_t drops[SHOWER], left = 1, sum = 0;
    for (long i = 0; i < SHOWER; i++) left -= drops[i] = i < SHOWER - 1 ? (uint32_t)hash(t->dice++) : left;

    uint64_t asked = ticks();
    pthread_mutex_lock(&basin[b].lock);
    uint64_t granted = ticks();
    basin[b].showers++;
    for (long i = 0; i < SHOWER; i++) patch->soil[from + i] += drops[i];
    for (long i = 0; i < SOIL; i++) sum += patch->soil[i];
    t->errors += sum != ++patch->showers || (uint8_t)sum != ++basin[b].by_patch[p];
    uint64_t done = ticks();
    pthread_mutex_unlock(&basin[b].lock);
    count_sections(t, 1, asked, granted, done);
}

static void begin_rain(void) {
    require(basins % 7919 && map_kb >= 2 * PATCHES, "those sizes do not fit together");
    basin = zeroed(basins, sizeof *basin);
    land = zeroed(basins, map_kb * 1024);
    for (long b = 0; b < basins; b++) pthread_mutex_init(&basin[b].lock, NULL);
}

static long end_rain(long *busiest) {
    long showers = 0;
    for (long b = 0; b < basins; b++) {
        showers += basin[b].showers;
        if (basin[b].showers > *busiest) *busiest = basin[b].showers;
    }
    return showers;
}

// ---- Tape

enum { TEXT = 21, KINDS = 700 };

typedef struct { uint64_t serial, kind, text[TEXT]; double when; } Entry;  // its text follows from the first two

static struct { pthread_mutex_t lock; long written, length; Entry *entries; uint32_t *by_kind; } tape = {.lock = PTHREAD_MUTEX_INITIALIZER};

static void record(Thread *t) {
    uint64_t kind = roll(t, KINDS), back = roll(t, 1 << 30);

    uint64_t asked = ticks();
    pthread_mutex_lock(&tape.lock);
    uint64_t granted = ticks();
    long serial = tape.written++, kept = serial < tape.length ? serial + 1 : tape.length;
    Entry *new = &tape.entries[serial % tape.length];
    new->serial = serial, new->kind = kind, new->when = clocked ? now() : 0;
    for (long i = 0; i < TEXT; i++) new->text[i] = hash((serial * KINDS + kind) * TEXT + i);
    tape.by_kind[kind]++;
    uint64_t wanted = serial - back % kept, differs = 0;
    const Entry *old = &tape.entries[wanted % tape.length];
    for (long i = 0; i < TEXT; i++) differs |= old->text[i] ^ hash((wanted * KINDS + old->kind) * TEXT + i);
    t->errors += differs || old->serial != wanted || old->when > new->when || !tape.by_kind[old->kind % KINDS];
    uint64_t done = ticks();
    pthread_mutex_unlock(&tape.lock);
    count_sections(t, 1, asked, granted, done);
}

static void begin_tape(void) {
    tape.length = tape_kb * 1024 / sizeof(Entry);
    tape.entries = zeroed(tape.length, sizeof(Entry));
    tape.by_kind = zeroed(KINDS, sizeof *tape.by_kind);
}

static long end_tape(long *busiest) {
    long tallied = 0;
    for (long kind = 0; kind < KINDS; kind++) tallied += tape.by_kind[kind];
    *busiest = tape.written;
    return tallied;
}

// ---- Stock

enum { GOODS = 6, HUBS = 12, LEGS = 3, TARIFFS = 64 };

// Row r of a column is depot r's, and the rows after the depots' are the threads' own, which need no lock. A row's goods add up to its visits.
static long rows;
static uint16_t *column[GOODS], *tariff;
static uint32_t *visits;
static pthread_mutex_t *gate;
static struct { pthread_mutex_t lock; long shift; } *trader;  // with --traded, depot d has row d + shift

static uint16_t *cell(long row, long good) { return &column[good][(row * (2 * good + 1) * 211 + good) % rows]; }

static void restock(Thread *t, long row) {
    uint16_t sum = 0, left = 1;
    for (long good = 0; good < GOODS; good++) {
        uint16_t amount = good < GOODS - 1 ? tariff[row * TARIFFS + roll(t, TARIFFS)] : left;
        left -= amount;
        sum += *cell(row, good) += amount;
    }
    t->errors += sum != (uint16_t)++visits[row];
}

static int ascending(const void *a, const void *b) { return *(const long *)a - *(const long *)b; }

static pthread_mutex_t *lock_of(long depot) { return traded ? &trader[depot].lock : &gate[depot]; }
static long row_of(long depot) { return traded ? depot + trader[depot].shift : depot; }

static void trade(long one, long other) {
    long first = row_of(one), second = row_of(other);
    trader[one].shift = second - one, trader[other].shift = first - other;
}

static void deliver(Thread *t) {
    long route[LEGS], legs = roll(t, 3) ? 1 : 2 + roll(t, LEGS - 1), is_near_hub = roll(t, 5) < 2, count = 0;
    long first = is_near_hub ? (long)roll(t, HUBS) * 2 : (long)roll(t, depots);
    for (long i = 0; i < legs; i++) route[i] = (first + (i ? roll(t, 7) : 0)) % depots;
    qsort(route, legs, sizeof *route, ascending);
    for (long i = 0; i < legs; i++)
        if (!i || route[i] != route[i - 1]) route[count++] = route[i];
    if (!roll(t, 6)) restock(t, depots + t->number);

    uint64_t asked = ticks();
    for (long i = 0; i < count; i++) pthread_mutex_lock(lock_of(route[i]));
    uint64_t granted = ticks();
    for (long i = 0; i < count; i++) restock(t, row_of(route[i]));
    if (traded) trade(route[0], route[count - 1]);
    uint64_t done = ticks();
    for (long i = count; i--;) pthread_mutex_unlock(lock_of(route[i]));
    count_sections(t, count, asked, granted, done);
}

static void begin_stock(void) {
    require(depots >= 2 * HUBS + 8, "too few depots");
    for (rows = depots + threads; rows % 3 == 0 || rows % 5 == 0 || rows % 7 == 0 || rows % 11 == 0 || rows % 211 == 0;) rows++;
    for (long good = 0; good < GOODS; good++) column[good] = zeroed(rows, sizeof **column);
    tariff = zeroed(rows * TARIFFS, sizeof *tariff);
    for (long i = 0; i < rows * TARIFFS; i++) tariff[i] = hash(seed + i);
    visits = zeroed(rows, sizeof *visits);
    if (traded) trader = zeroed(depots, sizeof *trader);
    else gate = zeroed(depots, sizeof *gate);
    for (long d = 0; d < depots; d++) pthread_mutex_init(lock_of(d), NULL);
}

static long end_stock(long *busiest) {
    long visited = 0;
    for (long row = 0; row < rows; row++) {
        uint16_t sum = 0;
        for (long good = 0; good < GOODS; good++) sum += *cell(row, good);
        final_errors += sum != (uint16_t)visits[row];
        if (row < depots) visited += visits[row];
        if (row < depots && visits[row] > *busiest) *busiest = visits[row];
    }
    return visited;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){COMMON_OPTIONS, {"--basins", &basins}, {"--map-kb", &map_kb}, {"--tape-kb", &tape_kb},
        {"--depots", &depots}, {"--clocked", &clocked}, {"--traded", &traded}, {NULL, NULL}});
    require(basins > 0 && tape_kb > 0, "sizes are positive");
    static const Work works[] = {
        {"rain", begin_rain, rain, end_rain}, {"tape", begin_tape, record, end_tape}, {"stock", begin_stock, deliver, end_stock}};
    return run_work(works, 3);
}
