/* Takes a lock file again and again, until another program says that it has changed the mapped file. The control takes it once. */
#include "common.h"
#include <sys/file.h>

int main(int argc, char **argv) {
    int lock = open("lock", O_RDWR | O_CREAT, 0600);
    char *table = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open("table", O_RDWR), 0);
    for (int turn = 0; turn < 1000 && !IS_CONTROL; turn++) flock(lock, LOCK_EX), flock(lock, LOCK_UN);
    cue("asked");
    while (access("written.cue", F_OK))
        if (!IS_CONTROL) flock(lock, LOCK_EX), flock(lock, LOCK_UN);
    flock(lock, LOCK_EX);
    ANSWER(table[0] == 'x', "the first byte is %d", table[0]);
}
