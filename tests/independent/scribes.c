/* Threads that make long series of writes to files that other threads have opened.
 *
 *     scribes longest=400
 *
 * In each turn every file gets a series from one thread, by `write`, `pwrite` or `fwrite`, out of one buffer. After a barrier
 * another thread checks the file's length, offset and new bytes. So no write may be lost, repeated or late, even across a restart.
 */
#include "client.h"

enum { MOST = 64, LARGEST = 3 * PAGE, EMPTIED_EVERY = 4, NAP_EVERY = 100, NAP_US = 20000 };
enum way { WRITE, PWRITE, FWRITE, WAYS };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static FILE *scrolls[MOST];
static pthread_barrier_t barrier;
static int longest, wishes[2];

static enum way way(int scroll) { return scroll % WAYS; }
static int pieces(int scroll, long turn) { return 1 + mix(scroll + 1, turn) % longest; }
static long size_of(int piece, long turn) { return 1 + mix(piece + 1, turn) % (piece % 16 ? 100 : LARGEST); }
static uint8_t byte_at(int scroll, long turn, long offset) { return mix(turn * MOST + scroll + 1, offset); }

/* Where the writes of that turn end. */
static long end_of(int scroll, long turn) {
    long end = 0;
    for (long each = turn - turn % EMPTIED_EVERY; each <= turn; each++)
        for (int piece = 0; piece < pieces(scroll, each); piece++) end += size_of(piece, each);
    return end;
}

static long start_of(int scroll, long turn) { return turn % EMPTIED_EVERY ? end_of(scroll, turn - 1) : 0; }

static long put(int scroll, int file, const uint8_t *bytes, long size, long offset) {
    if (way(scroll) == FWRITE) return fwrite(bytes, 1, size, scrolls[scroll]);
    return way(scroll) == WRITE ? write(file, bytes, size) : pwrite(file, bytes, size, offset);
}

static void write_series(struct worker *me, int scroll, long turn) {
    uint8_t bytes[LARGEST];
    int file = fileno(scrolls[scroll]);
    long offset = start_of(scroll, turn);
    if (!offset) rewind(scrolls[scroll]);
    if (!offset) REQUIRE(me, !ftruncate(file, 0) && !lseek(file, 0, SEEK_SET), "files emptying gave error %d", errno);
    for (int piece = BOASTFUL && turn == 5; piece < pieces(scroll, turn); piece++) {
        long size = size_of(piece, turn);
        for (long at = 0; at < size; at++) bytes[at] = byte_at(scroll, turn, offset + at);
        REQUIRE(me, put(scroll, file, bytes, size, offset) == size, "files a write gave error %d", errno);
        offset += size;
        if (!draw(me, NAP_EVERY)) usleep(NAP_US);
    }
}

static void check(struct worker *me, int scroll, long turn) {
    uint8_t bytes[LARGEST];
    int file = fileno(scrolls[scroll]);
    long end = end_of(scroll, turn);
    if (way(scroll) == FWRITE) fflush(scrolls[scroll]);
    REQUIRE(me, length(file) == end && (way(scroll) == PWRITE || lseek(file, 0, SEEK_CUR) == end),
            "files scroll %d does not end at %ld in turn %ld", scroll, end, turn);
    for (long offset = start_of(scroll, turn), size; offset < end; offset += size) {
        REQUIRE(me, (size = pread(file, bytes, LARGEST, offset)) > 0, "files a read gave error %d", errno);
        for (long at = 0; at < size; at++)
            REQUIRE(me, bytes[at] == byte_at(scroll, turn, offset + at), "files byte %ld of scroll %d is not of turn %ld",
                    offset + at, scroll, turn);
    }
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    char path[PAGE];
    long turn = 0, writes = 0;
    snprintf(path, sizeof path, "%s/%d.scroll", setting("folder", "."), me.id);
    REQUIRE(&me, (scrolls[me.index] = fopen(path, "w+")), "files %s: error %d", path, errno);
    meet(&me, &barrier, -1);
    for (int stops = 0; !stops; turn++) {
        int scroll = (me.index + turn / 2) % workers;
        write_series(&me, scroll, turn), writes += pieces(scroll, turn);
        if (!me.index) wishes[turn % 2] = tick(&me);
        meet(&me, &barrier, 2 * turn);
        check(&me, (me.index + mix(3, turn) % workers) % workers, turn);
        stops = wishes[turn % 2];
        meet(&me, &barrier, 2 * turn + 1);
    }
    record(&me, "K writes %ld\nK audits 1\nE\n", writes);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    longest = atoi(setting("longest", "400"));
    pthread_barrier_init(&barrier, NULL, workers);
    for (intptr_t index = 1; index < workers; index++)
        if (index == MOST || pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}
