#include "common.h"
#include <sys/file.h>

static void *try(void *unused) { return (void *)(long)!system("flock -n table true"); }

int main(void) {
    long holders = 0;
    NEED(!flock(open("table", O_RDWR | O_CREAT | O_CLOEXEC, 0600), LOCK_EX));
    for (int i = 0; i < 3; i++) holders += join(spawn(try, 0));
    ANSWER(!holders, "%ld children have had the lock while main held it", holders);
}
