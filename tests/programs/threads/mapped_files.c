/* A shared mapping and its file agree, whoever writes either. The argument names one story. */
#include "common.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>

enum { SLICE = 65536, SIZE = TEAM * SLICE, WRITABLE = PROT_READ | PROT_WRITE };
static pthread_barrier_t barrier;
static pthread_mutex_t mutex;
static char *mapping;

static int open_fresh(void) {
    int file = open("mapped.bin", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(file >= 0 && ftruncate(file, SIZE) == 0);
    return file;
}

static char *map(int file, int access) {
    char *memory = mmap(NULL, SIZE, access, MAP_SHARED, file, 0);
    CHECK(memory != MAP_FAILED);
    return memory;
}

/* Prints the first byte of each slice, as another program finds it in the file. */
static void show(const char *name) {
    char command[128];
    sprintf(command, "for i in $(seq 0 %d); do od -An -c -N1 -j $((i * %d)) %s; done", TEAM - 1, SLICE, name);
    CHECK(fflush(stdout) == 0 && system(command) == 0);
}

static void *fill_slice_of_own_mapping(void *number) {
    int file = open("mapped.bin", O_RDWR);
    char *own = map(file, WRITABLE);
    pthread_barrier_wait(&barrier);
    memset(own + (long)number * SLICE, 'A' + (long)number, SLICE);
    CHECK(munmap(own, SIZE) == 0 && close(file) == 0);
    return NULL;
}

/* Each thread maps the file for itself, and reads its neighbour's stores through that. */
static void *pass_through_own_mapping(void *number) {
    long next = ((long)number + 1) % TEAM;
    char *own = map(open("mapped.bin", O_RDWR), WRITABLE);
    for (char letter = 'a'; letter <= 'e'; letter++) {
        own[(long)number * SLICE] = letter + (long)number;
        pthread_barrier_wait(&barrier);
        CHECK(own[next * SLICE] == letter + next);
        pthread_barrier_wait(&barrier);
    }
    CHECK(munmap(own, SIZE) == 0);
    return NULL;
}

static volatile char *window(int file, long first, long slices) {
    char *memory = mmap(NULL, slices * SLICE, WRITABLE, MAP_SHARED, file, first * SLICE);
    CHECK(memory != MAP_FAILED);
    return memory;
}

/* Each thread's window overlaps the next one's by a slice, as a halo does. They are made in turn. */
static void *pass_through_halo(void *number) {
    long me = (long)number, has_next = me + 1 < TEAM;
    volatile char *own = NULL;
    for (long turn = 0; turn < TEAM; turn++) {
        if (turn == me) own = window(open("mapped.bin", O_RDWR), me, 1 + has_next);
        pthread_barrier_wait(&barrier);
    }
    for (char letter = 'a'; letter <= 'e'; letter++) {
        own[0] = letter + me;
        pthread_barrier_wait(&barrier);
        CHECK(!has_next || own[SLICE] == letter + me + 1);
        pthread_barrier_wait(&barrier);
    }
    CHECK(munmap((char *)own, (1 + has_next) * SLICE) == 0);
    return NULL;
}

/* Its window shares a slice with that of a thread which has ended, and the file is renamed before it is unmapped. */
static void *store_and_rename(void *unused) {
    int file = open("mapped.bin", O_RDWR);
    volatile char *own = window(file, 1, 2);
    CHECK(close(file) == 0 && rename("mapped.bin", "renamed.bin") == 0);
    own[SLICE] = 'R';
    CHECK(munmap((char *)own, 2 * SLICE) == 0);
    return unused;
}

static void *map_own_first_window(void *unused) { return (void *)window(open("mapped.bin", O_RDWR), 0, 2); }

/* A header is mapped before the whole file, and a part that has been unmapped comes back with what the file has by then. */
static void map_head_and_whole(int file) {
    CHECK(pwrite(file, "P", 1, 2 * SLICE) == 1);
    volatile char *head = window(file, 0, 1), *whole = window(file, 0, TEAM);
    head[0] = 'H', whole[1] = 'W', whole[3 * SLICE] = 'X';
    CHECK(whole[0] == 'H' && head[1] == 'W' && whole[2 * SLICE] == 'P');
    CHECK(munmap((char *)whole, SIZE) == 0 && head[0] == 'H' && pwrite(file, "Q", 1, 2 * SLICE) == 1);
    volatile char *tail = window(file, 2, 2);
    CHECK(tail[0] == 'Q' && tail[SLICE] == 'X');
    tail[SLICE] = 'Y';
    CHECK(munmap((char *)head, SLICE) == 0 && munmap((char *)tail, 2 * SLICE) == 0);
}

/* Each thread syncs the whole mapping while the others store to it, and must find its own store in the file. */
static void *store_and_sync(void *number) {
    int file = open("mapped.bin", O_RDONLY);
    for (char letter = 'a', found; letter <= 'z'; letter++) {
        mapping[(long)number * SLICE] = letter;
        CHECK(msync(mapping, SIZE, MS_ASYNC) == 0);
        CHECK(pread(file, &found, 1, (long)number * SLICE) == 1 && found == letter);
    }
    return NULL;
}

static void *map_and_store(void *unused) {
    int file = open_fresh();
    mapping = map(file, WRITABLE);
    mapping[0] = 'T';
    CHECK(close(file) == 0);
    return unused;
}

static void *unmap_slice(void *number) {
    mapping[(long)number * SLICE] = 'a' + (long)number;
    CHECK(munmap(mapping + (long)number * SLICE, SLICE) == 0);
    return NULL;
}

static void *sync_and_die_in_section(void *unused) {
    pthread_mutex_lock(&mutex);
    mapping[0] = 'D';
    CHECK(msync(mapping, SIZE, MS_SYNC) == 0);
    return raise(SIGKILL), unused;
}

int main(int argc, char **argv) {
    handle_deaths();
    CHECK(argc == 2);
    int file = open_fresh();
    char found = 0;
    if (!strcmp(argv[1], "slices")) {
        pthread_barrier_init(&barrier, NULL, TEAM);
        team(fill_slice_of_own_mapping);
    } else if (!strcmp(argv[1], "views")) {
        pthread_barrier_init(&barrier, NULL, TEAM);
        team(pass_through_own_mapping);
        mapping = map(file, WRITABLE);
        CHECK(system("printf E | dd of=mapped.bin bs=1 seek=65537 conv=notrunc status=none") == 0);
        char *view = mmap(NULL, SLICE, PROT_READ, MAP_SHARED, file, SLICE);
        *(volatile char *)&mapping[SLICE] = 'V';
        CHECK(*(volatile char *)view == 'V' && view[1] == 'E' && munmap(mapping, SIZE) == 0 && view[0] == 'V');
    } else if (!strcmp(argv[1], "halos")) {
        pthread_barrier_init(&barrier, NULL, TEAM);
        team(pass_through_halo);
    } else if (!strcmp(argv[1], "renamed-halo")) {
        finish(start(map_own_first_window, NULL)), finish(start(store_and_rename, NULL));
        show("renamed.bin");
        CHECK(rename("renamed.bin", "mapped.bin") == 0);
    } else if (!strcmp(argv[1], "head")) {
        map_head_and_whole(file);
    } else if (!strcmp(argv[1], "grown")) {
        CHECK(ftruncate(file, SLICE) == 0 && window(file, 0, 1) && ftruncate(file, SIZE) == 0 && map(file, WRITABLE));
    } else if (!strcmp(argv[1], "one-page")) {
        CHECK(mmap(NULL, 1, PROT_READ, MAP_SHARED, open("mapped.bin", O_RDONLY), 0) != MAP_FAILED && map(file, WRITABLE));
    } else if (!strcmp(argv[1], "unsynced")) {
        map(file, WRITABLE)[0] = 'U';
    } else if (!strcmp(argv[1], "syncs")) {
        mapping = map(file, WRITABLE);
        team(store_and_sync);
    } else if (!strcmp(argv[1], "calls")) {
        mapping = map(file, WRITABLE);
        mapping[0] = 'A';
        CHECK(pread(file, &found, 1, 0) == 1 && found == 'A');
        CHECK(pwrite(file, "B", 1, SLICE) == 1 && mapping[SLICE] == 'B');
        mapping[2 * SLICE] = mapping[5 * SLICE] = 'C';
        CHECK(map(file, PROT_READ)[2 * SLICE] == 'C');
        CHECK(ftruncate(file, 4 * SLICE) == 0 && ftruncate(file, SIZE) == 0 && mapping[5 * SLICE] == 0);
        CHECK(system("printf D | dd of=mapped.bin bs=1 seek=196608 conv=notrunc status=none") == 0);
        CHECK(munmap(mapping, SIZE) == 0);
    } else if (!strcmp(argv[1], "renamed")) {
        mapping = map(file, WRITABLE);
        CHECK(rename("mapped.bin", "renamed.bin") == 0 && open_fresh() >= 0);
        team(unmap_slice);
        show("renamed.bin");
    } else if (!strcmp(argv[1], "made-writable")) {
        mapping = map(file, PROT_READ);
        CHECK(mprotect(mapping, SIZE, WRITABLE) == 0);
        mapping[0] = 'W';
        CHECK(msync(mapping, 1, MS_SYNC) == 0);
    } else if (!strcmp(argv[1], "inherited")) {
        finish(start(map_and_store, NULL));
        mapping[SLICE] = 'M';
        CHECK(munmap(mapping, SIZE) == 0);
    } else if (!strcmp(argv[1], "out-of-reach")) {
        finish(start(map_and_store, NULL));
        CHECK(rename("mapped.bin", "renamed.bin") == 0 && open_fresh() >= 0);
        mapping[SLICE] = 'M';
        CHECK(munmap(mapping, SIZE) == 0);
    } else if (!strcmp(argv[1], "death")) {
        mapping = map(file, WRITABLE);
        CHECK(pthread_join(start(sync_and_die_in_section, NULL), NULL) == EOWNERDEAD);
        CHECK(pthread_mutex_lock(&mutex) == 0 && mapping[0] == 0 && pthread_mutex_unlock(&mutex) == 0);
    } else if (!strcmp(argv[1], "abrupt")) {
        map(file, WRITABLE)[0] = 'X';
        _exit(0);
    } else if (!strcmp(argv[1], "pieces")) {
        /* Far more than the job's memory in all, so each must really be freed. */
        enum { HALF = 1 << 20 };
        for (int i = 0; i < 300; i++) {
            char *memory = mmap(NULL, 2 * HALF, WRITABLE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            CHECK(memory != MAP_FAILED && memory[HALF]++ == 0);
            CHECK(i % 2 ? munmap(memory + HALF, HALF) == 0 : mremap(memory, 2 * HALF, HALF, 0) == memory);
            CHECK(munmap(memory, HALF) == 0);
        }
    }
    show("mapped.bin");
    return 0;
}
