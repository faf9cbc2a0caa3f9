/* Tries for the lock of its output's file, which another program has. */
#include "common.h"
#include <sys/file.h>

int main(void) {
    int tries = 0;
    while (tries < 10 && flock(1, LOCK_EX | LOCK_NB)) tries++, usleep(1000);
    ANSWER(tries == 10, "the held lock was refused %d times of 10", tries);
}
