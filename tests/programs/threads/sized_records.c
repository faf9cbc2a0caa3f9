/* A program that polls writes records to standard output, and fills in the size of each afterwards. */
#include "common.h"
#include <stdatomic.h>

static atomic_int done;

static void *work(void *unused) {
    done = 1;
    return unused;
}

static void *write_records(void *unused) {
    for (int record = 0; record < 3; record++) {
        long first = ftell(stdout);
        printf("size=????\n");
        for (int i = 0; i < 50; i++) printf("%d\n", i * i + record);
        long size = ftell(stdout) - first;
        CHECK(fseek(stdout, 5 - size, SEEK_CUR) == 0);
        printf("%04ld", size);
        CHECK(fseek(stdout, first + size, SEEK_SET) == 0);
    }
    return unused;
}

int main(void) {
    pthread_t thread = start(work, NULL);
    while (!done) usleep(1000);
    finish(thread);
    write_records(NULL);
    finish(start(write_records, NULL));
    write_records(NULL);
}
