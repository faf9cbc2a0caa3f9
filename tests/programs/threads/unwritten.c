/* Threads read gigabytes that nobody has written, and then see what one of them writes there. The argument is how many. */
#include "common.h"

enum { PAGE = 4096 };

static pthread_barrier_t barrier;
static volatile char *block;
static long part;

/* The kilobytes of shared memory that this process has mapped. */
static long shared_kilobytes(void) {
    char line[200];
    long kilobytes = -1;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "RssShmem: %ld", &kilobytes);
    fclose(status);
    return kilobytes;
}

static void *read_part(void *number) {
    long me = (long)number, next = (me + 1) % TEAM;
    for (long at = me * part; at < (me + 1) * part; at += PAGE) CHECK(!block[at]);
    CHECK(shared_kilobytes() < 30000);
    pthread_barrier_wait(&barrier);
    block[next * part + part / 2] = 1;
    pthread_barrier_wait(&barrier);
    CHECK(block[me * part + part / 2] == 1);
    return NULL;
}

int main(int argc, char **argv) {
    CHECK(argc == 2 && !pthread_barrier_init(&barrier, NULL, TEAM));
    part = (atol(argv[1]) << 30) / TEAM;
    CHECK((block = calloc(TEAM, part)));
    team(read_part);
    puts("ok");
}
