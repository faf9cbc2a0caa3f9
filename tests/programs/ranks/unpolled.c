/* A release store in a program with no loop that polls a region. */
#include "check.h"

static void await(const char *file) {
    while (access(file, F_OK)) usleep(1000);
}

static void look_once(void) {
    struct { volatile long data; char apart[MEGABYTE]; long flag; } *shared = region("shared", sizeof *shared);
    EQUAL(shared->data, 0);
    BARRIER();
    if (rank == 0) {
        shared->data = 1;
        __atomic_store_n(&shared->flag, 1, __ATOMIC_RELEASE);
        fclose(fopen("stored", "w")), await("seen");
    } else {
        await("stored");
        if (__atomic_load_n(&shared->flag, __ATOMIC_ACQUIRE)) EQUAL(shared->data, 1);
        fclose(fopen("seen", "w"));
    }
}

MAIN(CASE(look_once))
