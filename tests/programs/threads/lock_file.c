/* Has a large file mapped, and takes a lock on another again and again, until it is told that the first has changed. */
#include "common.h"
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

int main(void) {
    int lock = open("lock", O_RDWR | O_CREAT, 0600);
    char *table = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open("table", O_RDWR), 0);
    /* The runtime learns to spare its passes over the file. Beside another mapper they never cease. */
    time_t enough = time(NULL) + 10;
    for (int turn = 0; turn < 1000 && (turn < 32 || time(NULL) < enough); turn++) flock(lock, LOCK_EX), table[9999]++, flock(lock, LOCK_UN);
    usleep(50000); /* The file's clock moves on. */
    fputs("ready\n", stderr);
    while (access("written", F_OK)) flock(lock, LOCK_EX), flock(lock, LOCK_UN);
    flock(lock, LOCK_EX);
    CHECK(table[0] == 'x');
}
