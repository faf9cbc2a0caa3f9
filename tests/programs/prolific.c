// Makes new files as fast as it can until there is a file `../go`, by each way in which programs do. Every one must be new, so
// it fails if going back has left one. At the end it removes them all, and so fails if there is any other.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(call) ((call) ? (void)0 : (perror(#call), exit(1)))

static char *name(char *buffer, long thread, int shot, const char *last) {
    sprintf(buffer, "%ld-%d/%s", thread, shot, last);
    return buffer;
}

static void make(const char *path, int flags) {
    int file = open(path, O_WRONLY | O_CREAT | flags, 0666);
    CHECK(write(file, "ab", 2) == 2 && write(file, "c", 1) == 1 && lseek(file, 0, SEEK_END) == 3 && close(file) == 0);
}

static int limit;

static void *work(void *argument) {
    long me = (long)argument;
    char one[64], other[64];
    int shots = 0;
    for (; limit ? shots < limit : access("../go", F_OK); shots++) {
        CHECK(mkdir(name(one, me, shots, ""), 0777) == 0);
        make(name(one, me, shots, "claim"), O_EXCL);
        make(name(one, me, shots, "log"), O_APPEND);
        make(name(one, me, shots, "draft"), O_TRUNC);
        CHECK(rename(one, name(other, me, shots, "image")) == 0);
        if (me == 0 && shots == 10) fputs("under way\n", stderr);
        // A test that is held up must not fill the disk.
        if (shots > 300) usleep(10000);
    }
    while (!limit && shots--) {
        CHECK(!unlink(name(one, me, shots, "claim")) && !unlink(name(one, me, shots, "log")));
        CHECK(!unlink(name(one, me, shots, "image")) && !rmdir(name(one, me, shots, "")));
    }
    return NULL;
}

// With an argument, each thread makes that many directories and leaves them.
int main(int argc, char **argv) {
    pthread_t thread;
    limit = argc > 1 ? atoi(argv[1]) : 0;
    pthread_create(&thread, NULL, work, (void *)1);
    work(NULL);
    pthread_join(thread, NULL);
}
