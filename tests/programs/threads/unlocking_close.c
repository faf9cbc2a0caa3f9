/* Threads count under a file's lock, and give that up without a call that unlocks. The argument says how. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

enum { THREADS = 4, TURNS = 50 };

static const char *way;
static long count;
static int files[THREADS][TURNS];
static FILE *streams[THREADS][TURNS];
static pthread_barrier_t barrier;

static int is(const char *name) { return !strcmp(way, name); }

static int open_file(void) {
    int file = open("lock", O_RDWR | O_CREAT, 0600);
    assert(file >= 0);
    return file;
}

static void lock_bytes(int file, int command) { assert(!fcntl(file, command, &(struct flock){.l_type = F_WRLCK})); }

static void take_turn(int me, int turn) {
    int neighbour = (me + 1) % THREADS;
    if (is("fclose") || is("foreign_fclose")) {
        FILE *stream = is("fclose") ? fopen("lock", "a") : streams[neighbour][turn];
        assert(stream && !flock(fileno(stream), LOCK_EX));
        count++;
        assert(!fclose(stream));
        return;
    }
    int file = is("foreign") ? files[neighbour][turn] : open_file();
    if (is("open_file")) lock_bytes(file, F_OFD_SETLKW);
    else if (is("record")) lock_bytes(file, F_SETLKW);
    else assert(!flock(file, LOCK_EX));
    if (is("duplicate")) {
        int copy = dup(file);
        assert(copy >= 0 && !close(file));
        file = copy;
    }
    int other = is("dup2") ? open("/dev/null", O_RDONLY) : -1;
    count++;
    if (is("dup2")) assert(dup2(other, file) == file && !close(other));
    assert(!close(file));
}

/* Any close drops the program's record lock, so its one user's rival keeps its descriptor. */
static void take_turns_beside_record_lock(int me) {
    int file = me == 1 ? open_file() : -1;
    for (int turn = 0; me < 2 && turn < 2 * TURNS; turn++) {
        if (me == 0) take_turn(me, turn);
        else {
            lock_bytes(file, F_OFD_SETLKW);
            count++;
            assert(!fcntl(file, F_OFD_SETLK, &(struct flock){.l_type = F_UNLCK}));
        }
    }
}

static void *work(void *argument) {
    int me = (intptr_t)argument;
    for (int turn = 0; turn < TURNS; turn++) {
        if (is("foreign")) files[me][turn] = open_file();
        if (is("foreign_fclose")) streams[me][turn] = fopen("lock", "a");
    }
    pthread_barrier_wait(&barrier);
    if (is("record")) take_turns_beside_record_lock(me);
    else for (int turn = 0; turn < TURNS; turn++) take_turn(me, turn);
    pthread_barrier_wait(&barrier);
    return NULL;
}

int main(int argc, char **argv) {
    assert(argc == 2);
    way = argv[1];
    assert(!mkdir("out", 0700));
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (intptr_t it = 0; it < THREADS; it++) assert(!pthread_create(&threads[it], NULL, work, (void *)it));
    for (int it = 0; it < THREADS; it++) pthread_join(threads[it], NULL);
    printf("%ld of %d\n", count, THREADS * TURNS);
}
