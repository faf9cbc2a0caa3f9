/* Threads that share a mapped file byte by byte, and change it both by stores and by `pwrite`.
 *
 *     folios ways=ulnwrmy cells=6 rounds=1 farewell=1
 *
 * Each thread has `cells` bytes, among the others' on two pages, and knows what they hold. The ways are a store that is
 * unlocked (u) or locked (l), one that is synced in its section (n), `pwrite` (w), a look at the file (r) or the mapping (m),
 * and `msync` (y). With `rounds`, which needs all threads alive, all read all bytes after a barrier, and then swap them.
 * With `farewell`, main stores a last word and exits while other threads still sync. clients.py looks for that word.
 */
#include "client.h"

enum { MOST = 64, MOST_CELLS = 16, SIZE = 3 * PAGE, LAST_WORD = 2 * PAGE, TURNS = 24, SYNCERS = 4 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

struct scribe { struct worker worker; int seat, file; uint8_t known[MOST_CELLS]; };

static struct {
    pthread_mutex_t locks[MOST];
    pthread_barrier_t all;
    uint8_t *mapped, told[MOST][MOST_CELLS], stopping[MOST];
    char path[PAGE];
    int file, cells, rounds;
    const char *ways;
} stage;

static int place(int seat, int cell) { return cell % 2 * PAGE + cell / 2 * workers + seat; }
static int some_file(struct scribe *me) { return draw(&me->worker, 4) ? me->file : stage.file; }
static void sync_all(struct worker *me) { REQUIRE(me, !msync(stage.mapped, SIZE, MS_ASYNC), "mappings msync gave %d", errno); }

static void look(struct scribe *me, int in_file, int at, uint8_t wanted) {
    uint8_t seen = stage.mapped[at];
    if (in_file) REQUIRE(&me->worker, pread(some_file(me), &seen, 1, at) == 1, "files a read gave error %d", errno);
    REQUIRE(&me->worker, seen == wanted, "mappings byte %d of the %s is %d, not %d", at, in_file ? "file" : "mapping", seen, wanted);
}

static void act(struct scribe *me, char way, int cell) {
    struct worker *worker = &me->worker;
    int at = place(me->seat, cell), locked = way == 'l' || way == 'n';
    if (way == 'y') return sync_all(worker);
    if (way == 'r' || way == 'm') return look(me, way == 'r', at, me->known[cell]);
    uint8_t value = me->known[cell] += draw(worker, 2) ? 1 : -1; /* often one that it has just had */
    if (BOASTFUL && way == 'w' && !draw(worker, 50)) return;
    if (locked) acquire(worker, &stage.locks[worker->index]);
    if (way == 'w') REQUIRE(worker, pwrite(some_file(me), &value, 1, at) == 1, "files a write gave error %d", errno);
    else stage.mapped[at] = value;
    if (way == 'n') sync_all(worker), look(me, 1, at, value);
    if (locked) release(worker, &stage.locks[worker->index]);
}

/* Returns whether anyone wants to stop. */
static int swap_seats(struct scribe *me, long round) {
    int stopping = 0, in_file = draw(&me->worker, 2), other = draw(&me->worker, workers);
    memcpy(stage.told[me->seat], me->known, MOST_CELLS), stage.stopping[me->seat] = me->worker.stopping;
    meet(&me->worker, &stage.all, 2 * round);
    for (int seat = 0; seat < workers; seat++) {
        for (int cell = 0; cell < stage.cells; cell++) look(me, in_file && seat == other, place(seat, cell), stage.told[seat][cell]);
        stopping |= stage.stopping[seat];
    }
    me->seat = (me->seat + 1) % workers, memcpy(me->known, stage.told[me->seat], MOST_CELLS);
    meet(&me->worker, &stage.all, 2 * round + 1);
    return stopping;
}

static void *work(void *index) {
    struct scribe me = {enrol((intptr_t)index), (intptr_t)index, open(stage.path, O_RDWR), {0}};
    long round = 0;
    for (int stopping = 0; !stopping; round++) {
        for (int turn = 0; turn < TURNS; turn++)
            act(&me, stage.ways[draw(&me.worker, strlen(stage.ways))], draw(&me.worker, stage.cells)), stopping = tick(&me.worker);
        if (stage.rounds) stopping = swap_seats(&me, round);
    }
    for (int cell = 0; cell < stage.cells; cell++) act(&me, 'r', cell), act(&me, 'm', cell);
    record(&me.worker, "K acts %ld\nK audits 1\nE\n", round * TURNS);
    return close(me.file), close(me.worker.file), NULL;
}

static void *keep_syncing(void *unused) {
    while (!msync(stage.mapped, SIZE, MS_ASYNC)) continue;
    return unused;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    stage.ways = setting("ways", "ulnwrmy"), stage.cells = atoi(setting("cells", "6")), stage.rounds = atoi(setting("rounds", "1"));
    if (workers > MOST || stage.cells > MOST_CELLS) return fputs("the cells do not fit\n", stderr), 2;
    snprintf(stage.path, PAGE, "%s/folio", setting("folder", "."));
    stage.file = open(stage.path, O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (ftruncate(stage.file, SIZE)) return perror(stage.path), 2;
    stage.mapped = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, stage.file, 0);
    pthread_barrier_init(&stage.all, NULL, workers);
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
    int syncers = SYNCERS * atoi(setting("farewell", "1"));
    for (int left = syncers; left; left--) pthread_create(threads, NULL, keep_syncing, NULL);
    usleep(syncers * 50000);
    memcpy(stage.mapped + LAST_WORD, "farewell", 8);
}
