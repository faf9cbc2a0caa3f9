#include "common.h"
#include <sys/file.h>

static void *try(void *unused) {
    int file = open("table", O_RDWR);
    NEED(file >= 0);
    long has_it = !flock(file, LOCK_EX | LOCK_NB);
    close(file);
    return (void *)has_it;
}

int main(void) {
    long holders = 1;
    NEED(!flock(open("table", O_RDWR | O_CREAT, 0600), LOCK_EX));
    for (int i = 0; i < 3; i++) holders += join(spawn(try, 0));
    ANSWER(holders == 1, "%ld threads have had the lock while main held it", holders);
}
