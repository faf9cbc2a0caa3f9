// Looks at files in the way that its argument names, waits at a gate, and prints what it had seen and what it sees then.
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK) != 0) usleep(10000);
}

static void *describe(void *unused) {
    struct dirent **entries;
    struct stat status;
    struct statx extended;
    int count = scandir("shots", &entries, NULL, alphasort), override = open("override", O_RDONLY);
    for (int index = 2; index < count; index++) printf("%s ", entries[index]->d_name);
    assert(!stat("traces", &status) && !statx(AT_FDCWD, "shots/../traces", 0, STATX_SIZE, &extended));
    assert(status.st_size == (off_t)extended.stx_size);
    printf("traces=%ld override=%d ", (long)status.st_size, override >= 0);
    printf("note=%ld\n", lstat("note", &status) ? -1 : (long)status.st_size);
    if (override >= 0) close(override);
    return unused;
}

static void list(void) {
    DIR *folder = opendir("shots");
    while (readdir(folder)) {}
    closedir(folder);
}

// `main` is at its gate long before this thread looks.
static void *describe_late(void *unused) {
    usleep(300000), describe(unused);
    fputs("at one\n", stderr);
    return unused;
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "thread")) {
        pthread_t thread;
        assert(!pthread_create(&thread, NULL, describe_late, NULL));
        while (access("one", F_OK)) usleep(10000);
        assert(!pthread_join(thread, NULL));
    } else if (!strcmp(argv[1], "poll")) {
        for (int turn = 0; access("one", F_OK); turn++, usleep(10000))
            if (list(), turn == 2) fputs("at one\n", stderr);
    } else if (!strcmp(argv[1], "producer")) {
        if (flock(open("producing", O_RDONLY), LOCK_SH | LOCK_NB)) list(), gate("one");
    } else if (!strcmp(argv[1], "demand")) {
        if (access("override", F_OK)) return 3;
    } else if (!strcmp(argv[1], "often")) {
        int found = 0;
        for (int shot = 0; shot < 500; shot++) found += !access("override", F_OK);
        printf("%d found\n", found);
        gate("one");
    } else {
        if (!strcmp(argv[1], "flock")) assert(!flock(open("producing", O_RDONLY), LOCK_EX));
        if (!strcmp(argv[1], "lockf")) assert(!lockf(open("producing", O_WRONLY), F_LOCK, 0));
        if (!strcmp(argv[1], "excl")) assert(open("claim", O_WRONLY | O_CREAT | O_EXCL, 0600) >= 0);
        if (!strcmp(argv[1], "mkdir")) assert(!mkdir("claim", 0700));
        if (!strcmp(argv[1], "scratch")) assert(!mkdir("claim", 0700) && !rmdir("claim"));
        describe(NULL);
        if (!strcmp(argv[1], "child")) assert(system("true") == 0);
        gate("one");
    }
    describe(NULL);
    if (!strcmp(argv[1], "twice")) gate("two");
}
