/* What locks cost each other, and their nodes. */
#include "check.h"
#include <signal.h>

/* A field of what the kernel says of a process. */
static const char *status_of(pid_t process, const char *field) {
    static char line[256];
    sprintf(line, "/proc/%d/status", process);
    FILE *status = fopen(line, "r");
    do CHECK(status && fgets(line, sizeof line, status));
    while (strncmp(line, field, strlen(field)));
    fclose(status);
    return line + strlen(field);
}

/* If each lock kept its own version, each of three nodes would have 340 MB of them. */
static void a_buffer_that_passes_from_lock_to_lock_fills_no_node(void) {
    enum { LOCKS = 4096, BYTES = 128 << 10 };
    pthread_mutex_t *mutexes = region("mutexes", LOCKS * sizeof *mutexes);
    unsigned char *buffer = region("buffer", BYTES);
    for (int index = 0; index < LOCKS && rank == 0; index++) {
        /* Each once, and at uneven distances, so that no token is asked for ahead and stays. */
        pthread_mutex_t *mutex = &mutexes[index * (index + 1) / 2 % LOCKS];
        OK(pthread_mutex_lock(mutex)), memset(buffer, index, BYTES), OK(pthread_mutex_unlock(mutex));
    }
    CHECK(atol(status_of(getppid(), "RssAnon:\t")) < 170 << 10);
    BARRIER();
    for (int at = 0; at < BYTES; at++) EQUAL(buffer[at], (LOCKS - 1) % 256);
}

static void a_holder_that_is_stopped_delays_no_other_lock(void) {
    enum { LOCKS = 8, ROUNDS = 50 };
    struct { pthread_mutex_t mutex; long count; } *records = region("records", LOCKS * sizeof *records);
    pid_t *stopped = region("stopped", sizeof *stopped);
    if (rank == 0) *stopped = getpid();
    BARRIER();
    while (rank && *status_of(*stopped, "State:\t") != 'T') usleep(1000);
    for (int turn = 0; turn < ROUNDS * (LOCKS - 1); turn++) {
        int index = 1 + turn % (LOCKS - 1);
        OK(pthread_mutex_lock(&records[index].mutex));
        int is_last = ++records[index].count == ROUNDS * ranks && index == LOCKS - 1;
        OK(pthread_mutex_unlock(&records[index].mutex));
        if (is_last) OK(kill(*stopped, SIGCONT));
    }
    if (rank == 0) OK(pthread_mutex_lock(&records->mutex)), records->count++, raise(SIGSTOP), OK(pthread_mutex_unlock(&records->mutex));
    BARRIER();
    EQUAL(records->count, 1);
}

MAIN(CASE(a_buffer_that_passes_from_lock_to_lock_fills_no_node), CASE(a_holder_that_is_stopped_delays_no_other_lock))
