/* Each thread stores a byte of one mapped page under a mutex of its own, syncs, and must find that byte in the file.
   A neighbour on its node may write the byte back first, and a thread on another node may then undo that. */
#include "common.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { THREADS = 6, TURNS = 250, PAGE = 4096 };
static pthread_mutex_t mutexes[THREADS];
static unsigned char *mapping;

static void *store_and_sync(void *number) {
    long me = (long)number;
    int file = open("mapped.bin", O_RDONLY);
    for (int turn = 1; turn <= TURNS; turn++) {
        unsigned char found;
        pthread_mutex_lock(&mutexes[me]);
        mapping[me] = turn;
        pthread_mutex_unlock(&mutexes[me]);
        CHECK(msync(mapping, PAGE, MS_ASYNC) == 0 && pread(file, &found, 1, me) == 1 && found == turn);
    }
    return NULL;
}

int main(void) {
    int file = open("mapped.bin", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(file >= 0 && ftruncate(file, PAGE) == 0);
    mapping = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t threads[THREADS];
    for (long i = 1; i < THREADS; i++) threads[i] = start(store_and_sync, (void *)i);
    store_and_sync(0);
    for (long i = 1; i < THREADS; i++) finish(threads[i]);
    return 0;
}
