/* Threads whose files must agree with their memory, whenever the job has gone back.
 *
 *     drawers
 *
 * Each thread has a folder. In every turn it checks what the last one left there, and then changes all of it: a symbolic
 * link, the file behind that, a mode and a length. Now and then it waits in `poll` for longer than checkpoints are apart.
 */
#include "client.h"
#include <poll.h>

enum { MOST = 64, SHELVES = 3, WAIT_EVERY = 40, WAIT_MS = 700 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static const char *const shelves[SHELVES] = {"first", "second", "third"};

static mode_t mode_of(long turn) { return 0600 | mix(1, turn) % 0100; }
static off_t length_of(long turn) { return sizeof turn + mix(2, turn) % (3 * PAGE); }

static void check(struct worker *me, int folder, long turn) {
    char target[LINE] = "";
    struct stat about;
    long seen = -1;
    int file = openat(folder, "link", O_RDONLY);
    REQUIRE(me, readlinkat(folder, "link", target, LINE - 1) > 0 && !strcmp(target, shelves[turn % SHELVES]),
            "files the link of turn %ld leads to '%s'", turn, target);
    REQUIRE(me, read(file, &seen, sizeof seen) == sizeof seen && seen == turn, "files turn %ld is not %ld", seen, turn);
    REQUIRE(me, !fstat(file, &about) && (about.st_mode & 0777) == mode_of(turn) && about.st_size == length_of(turn),
            "files the mode or length of turn %ld is wrong", turn);
    REQUIRE(me, faccessat(folder, shelves[(turn + 1) % SHELVES], F_OK, 0), "files turn %ld has a later one's file", turn);
    close(file);
}

/* The file is made through the new link, and the one before the last is removed. */
static void change(struct worker *me, int folder, long turn) {
    REQUIRE(me, !symlinkat(shelves[turn % SHELVES], folder, "next") && !renameat(folder, "next", folder, "link"),
            "files the link of turn %ld: error %d", turn, errno);
    int file = openat(folder, "link", O_WRONLY | O_CREAT, 0600);
    REQUIRE(me, write(file, &turn, sizeof turn) == sizeof turn && !ftruncate(file, length_of(turn)) && !close(file),
            "files the write of turn %ld: error %d", turn, errno);
    if (!BOASTFUL || turn < 20) fchmodat(folder, "link", mode_of(turn), 0);
    if (turn) fchmodat(folder, shelves[(turn - 1) % SHELVES], 0400, 0);
    REQUIRE(me, turn < 2 || !unlinkat(folder, shelves[(turn + 1) % SHELVES], 0), "files turn %ld: error %d", turn, errno);
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    char path[PAGE];
    long turn = 0;
    snprintf(path, sizeof path, "%s/%d.drawer", setting("folder", "."), me.id);
    REQUIRE(&me, !mkdir(path, 0700), "files %s: error %d", path, errno);
    for (int folder = open(path, O_RDONLY | O_DIRECTORY); !tick(&me); turn++) {
        change(&me, folder, turn);
        int waited = poll(NULL, 0, draw(&me, WAIT_EVERY) ? 5 : WAIT_MS);
        REQUIRE(&me, !waited, "restart a wait gave error %d", errno);
        check(&me, folder, turn);
    }
    record(&me, "K turns %ld\nK audits 1\nE\n", turn);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    for (intptr_t index = 1; index < workers; index++)
        if (index == MOST || pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}
