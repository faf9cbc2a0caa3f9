// Rank 0 makes one blocking call, in a program with no signal handler. Meanwhile the others count by an atomic, or in the control under a mutex.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);

static char results[1 << 20];

static long missing(const char *story) {
    if (!strcmp(story, "sleep")) return sleep(3);
    if (!strcmp(story, "write")) {
        FILE *filter = popen("sleep 2; cat >results", "w");
        write(fileno(filter), results, sizeof results);
        pclose(filter);
        return sizeof results - fread(results, 1, sizeof results, fopen("results", "r"));
    }
    int ends[2];
    char command[40];
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 60}, sizeof(struct timeval));
    if (fork() == 0) dup2(ends[1], 1), execlp("sh", "sh", "-c", "sleep 2; echo line", NULL);
    return fgets(command, sizeof command, fdopen(ends[0], "r")) ? 0 : 5;
}

int main(int argc, char **argv) {
    struct { pthread_mutex_t mutex; long plain; atomic_long count; } *shared = lockclock_region("shared", sizeof *shared);
    long short_by = 0;
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        short_by = missing(argv[1]);
    } else {
        usleep(500000);
        if (argc == 2) shared->count++;
        else pthread_mutex_lock(&shared->mutex), shared->plain++, pthread_mutex_unlock(&shared->mutex);
    }
    if (short_by) printf("short by %ld\n", short_by);
    else puts("right");
}
