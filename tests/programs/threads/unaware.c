/* An ordinary program, which does not look at what pthread_join returns. Two of its four threads die. */
#include "common.h"
#include <signal.h>

static long parts[4];

static void *work(void *number) {
    if ((long)number == 0) raise(SIGKILL);
    if ((long)number == 1) *(volatile long *)number = 1;
    parts[(long)number] = 25;
    return NULL;
}

int main(int argc, char **argv) {
    if (argc > 1 && !strcmp(argv[1], "claims")) handle_deaths();
    long sum = 0;
    for (long i = 0; i < 4; i++) {
        pthread_join(start(work, (void *)i), NULL);
        sum += parts[i];
    }
    printf("sum %ld\n", sum);
    return 0;
}
