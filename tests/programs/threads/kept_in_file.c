/* What has reached a mapped file stays there, whatever other threads write back meanwhile. Each thread has a byte of one page.

   The file is watched through an executable mapping. That is the kernel's own, so a look at it writes nothing back. */
#include "common.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { TURNS = 120, PAGE = 4096 };
static pthread_mutex_t mutexes[TEAM], common = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static volatile unsigned char *mapping;
static pthread_barrier_t barrier;
static long turns_taken;
static int mains_file;

static int open_file(void) { return open("mapped.bin", O_RDWR | O_CREAT, 0600); }
static volatile unsigned char *map(int access) { return mmap(NULL, PAGE, access, MAP_SHARED, open_file(), 0); }
static volatile unsigned char *watch(void) { return mmap(NULL, PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE, open_file(), 0); }
static void write_back(void) { CHECK(msync((void *)mapping, PAGE, MS_ASYNC) == 0); }

static void *sync_in_section(void *number) {
    long me = (long)number;
    volatile unsigned char *file = watch();
    for (int turn = 1; turn <= TURNS; turn++) {
        pthread_mutex_lock(&mutexes[me]);
        CHECK(file[me] == turn - 1);
        mapping[me] = turn;
        write_back();
        usleep(500);
        CHECK(file[me] == turn);
        pthread_mutex_unlock(&mutexes[me]);
    }
    return NULL;
}

/* One byte goes round the threads, under an inner mutex and through waits. Each puts back the value of two turns ago.
   Half of them sync it within that section, and the others after it. */
static void *hand_on(void *number) {
    long me = (long)number;
    volatile unsigned char *file = watch();
    pthread_mutex_lock(&mutexes[me]);
    for (int turn = 1; turn <= TURNS / TEAM; turn++) {
        mapping[me] = turn;
        pthread_mutex_lock(&common);
        for (int step = 0; step < 2; step++) {
            while (turns_taken % TEAM != me) pthread_cond_wait(&changed, &common);
            CHECK(file[TEAM] == turns_taken % 2);
            mapping[TEAM] = !(me % 2);
            if (me % 2) pthread_mutex_unlock(&common);
            write_back();
            CHECK(file[TEAM] == !(me % 2) && file[me] == turn);
            if (me % 2) pthread_mutex_lock(&common);
            turns_taken++;
            pthread_cond_broadcast(&changed);
        }
        pthread_mutex_unlock(&common);
    }
    pthread_mutex_unlock(&mutexes[me]);
    return NULL;
}

static void *store_and_overwrite(void *number) {
    long me = (long)number;
    int file = open_file();
    for (unsigned char turn = 1; turn <= TURNS; turn++) {
        pthread_mutex_lock(&mutexes[me]);
        mapping[me] = 255;
        pthread_mutex_unlock(&mutexes[me]);
        CHECK(pwrite(file, &turn, 1, me) == 1 && mapping[me] == turn);
        write_back();
    }
    return NULL;
}

/* Nothing orders a thread's writes with the others' calls of `mmap`. Odd threads write through `main`'s descriptor. */
static void *write_while_others_map(void *number) {
    long me = (long)number;
    int file = me % 2 ? mains_file : open("late.bin", O_WRONLY), reading = open("late.bin", O_RDONLY);
    unsigned char *own = NULL, one = 1;
    for (int at = me; at < PAGE; at += TEAM) {
        if (!own && at > me * PAGE / TEAM) own = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, reading, 0);
        CHECK(pwrite(file, &one, 1, at) == 1);
    }
    pthread_barrier_wait(&barrier);
    CHECK(!memchr(own, 0, PAGE));
    return NULL;
}

static void *flush_for_ever(void *unused) {
    for (;;) write_back();
    return unused;
}

static void *sync_and_die(void *unused) {
    pthread_mutex_lock(&common);
    mapping[0] = 1;
    write_back();
    return raise(SIGKILL), unused;
}

/* Directories order the two threads, since a mutex or a pipe would publish. */
static void *flush_when_told(void *unused) {
    while (access("synced", F_OK)) usleep(1000);
    write_back();
    CHECK(mkdir("flushed", 0700) == 0);
    return unused;
}

/* The section's store is of the value that the file still has, while the other thread sees the one between. */
static void store_what_the_file_has(void) {
    rmdir("synced"), rmdir("flushed");
    mapping[0] = 1;
    pthread_t other = start(flush_when_told, NULL);
    pthread_mutex_lock(&common);
    mapping[0] = 0;
    write_back();
    CHECK(mkdir("synced", 0700) == 0);
    while (access("flushed", F_OK)) usleep(1000);
    CHECK(watch()[0] == 0);
    pthread_mutex_unlock(&common);
    CHECK(pthread_join(other, NULL) == 0);
}

int main(int argc, char **argv) {
    handle_deaths();
    CHECK(argc == 2 && ftruncate(open_file(), 0) == 0 && ftruncate(open_file(), PAGE) == 0);
    mapping = map(PROT_READ | PROT_WRITE);
    if (!strcmp(argv[1], "sections")) {
        team(sync_in_section);
    } else if (!strcmp(argv[1], "handed-on")) {
        team(hand_on);
    } else if (!strcmp(argv[1], "stored-again")) {
        store_what_the_file_has();
    } else if (!strcmp(argv[1], "overwritten")) {
        team(store_and_overwrite);
    } else if (!strcmp(argv[1], "late")) {
        mains_file = open("late.bin", O_RDWR | O_CREAT | O_TRUNC, 0600);
        CHECK(ftruncate(mains_file, PAGE) == 0 && pthread_barrier_init(&barrier, NULL, TEAM) == 0);
        team(write_while_others_map);
    } else if (!strcmp(argv[1], "death")) {
        CHECK(pthread_join(start(sync_and_die, NULL), NULL) == EOWNERDEAD);
        mapping[0] = 2;
        write_back();
        CHECK(watch()[0] == 2);
    } else if (!strcmp(argv[1], "exit")) {
        /* The file must hold 255 in the end. */
        for (int i = 0; i < TEAM; i++) start(flush_for_ever, NULL);
        usleep(200000);
        for (int i = 0; i < PAGE; i++) mapping[i] = 255, usleep(i % 64 ? 0 : 100);
    }
    return 0;
}
