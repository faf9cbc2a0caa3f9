#include "common.h"
#include <sys/file.h>

static void *try(void *unused) {
    int file = open("table", O_RDWR);
    NEED(file >= 0);
    long has_it = !flock(file, LOCK_EX | LOCK_NB);
    close(file);
    return (void *)has_it;
}

static void *count(void *unused) {
    for (int turn = 0; turn < 20; turn++) {
        int file = open("table", O_RDWR), total = 0;
        NEED(file >= 0 && !flock(file, LOCK_EX) && pread(file, &total, sizeof total, 0) >= 0);
        total++;
        NEED(pwrite(file, &total, sizeof total, 0) == sizeof total && !close(file));
    }
    return unused;
}

int main(void) {
    long holders = 1;
    int file = open("table", O_RDWR | O_CREAT, 0600), total = 0;
    NEED(!flock(file, LOCK_EX));
    for (int i = 0; i < 3; i++) holders += join(spawn(try, 0));
    pthread_t counters[] = {spawn(count, 0), spawn(count, 0), spawn(count, 0)};
    NEED(!flock(file, LOCK_UN));
    count(0);
    for (int i = 0; i < 3; i++) join(counters[i]);
    NEED(pread(file, &total, sizeof total, 0) == sizeof total);
    ANSWER(holders == 1 && total == 80, "%ld threads have had the lock while main held it, and all have counted to %d", holders, total);
}
