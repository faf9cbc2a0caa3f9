/* Threads fill a mapping with one value in each section, and log that before they unlock. One after another is killed at any moment.
   Neither the mapping nor its file may then have anything of a section that was not saved. */
#include "common.h"
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

enum { BYTES = 64 << 10, DEATHS = 8 };

static unsigned char *mapping, value;
static int file;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void check(const unsigned char *bytes) {
    for (int at = 0; at < BYTES; at++) CHECK(bytes[at] == value);
}

static void *fill(void *unused) {
    char process[16] = {0};
    int log = open("log", O_WRONLY | O_CREAT, 0600);
    CHECK(readlink("/proc/self", process, sizeof process - 1) > 0);
    for (int turn = 0;; turn++) {
        pthread_mutex_lock(&mutex);
        check(mapping);
        if (turn == 2) fprintf(stderr, "kill %s\n", process);
        memset(mapping, ++value, BYTES);
        CHECK(write(log, "x", 1) == 1);
        pthread_mutex_unlock(&mutex);
    }
    return unused;
}

int main(void) {
    static unsigned char bytes[BYTES];
    int lock = open("lock", O_RDWR | O_CREAT, 0600);
    handle_deaths();
    CHECK(ftruncate(file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), BYTES) == 0);
    mapping = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int death = 0; death < DEATHS; death++) {
        CHECK(pthread_join(start(fill, NULL), NULL) == EOWNERDEAD);
        flock(lock, LOCK_EX), flock(lock, LOCK_UN);
        pthread_mutex_lock(&mutex);
        CHECK(pread(file, bytes, BYTES, 0) == BYTES);
        check(mapping), check(bytes);
        pthread_mutex_unlock(&mutex);
    }
}
