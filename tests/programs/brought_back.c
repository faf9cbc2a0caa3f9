// Scenes for what a worker finds around it after going back. The first argument names one. Each says "at one", and waits until there is
// a file of that name.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

static void gate(void) {
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) usleep(10000);
}

static void in_thread(void *(*routine)(void *)) {
    pthread_t thread;
    assert(pthread_create(&thread, NULL, routine, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

// Makes a file that is named after the variable MACHINE, the umask and the limit on the stack.
static void *leave_mark(void *unused) {
    char name[64];
    struct rlimit limit;
    mode_t mask = umask(0);
    umask(mask), getrlimit(RLIMIT_STACK, &limit);
    sprintf(name, "marks/%s-%03o-%lu", getenv("MACHINE"), mask, limit.rlim_cur >> 10);
    assert(close(open(name, O_CREAT | O_WRONLY, 0666)) == 0);
    return unused;
}

static void mark(void) { gate(), leave_mark(NULL); }

static void threads_mark(void) {
    mark();
    for (int turn = 0; turn < 4; turn++) in_thread(leave_mark);
}

static void named_input(void) {
    int input = open("/dev/stdin", O_RDONLY);
    for (char bytes[100]; read(input, bytes, sizeof bytes) > 0;) fputs("at one\n", stderr);
}

static const char *const NAMES[] = {"mains", "threads"};
static int files[2];
static struct stat first[2];
static pthread_barrier_t both;

static int is_same(struct stat one, struct stat other) { return one.st_dev == other.st_dev && one.st_ino == other.st_ino; }

static void open_own(int index) { assert(fstat(files[index] = open(NAMES[index], O_RDONLY), &first[index]) == 0); }

// As HDF5 does, to tell whether a name is that of a file which it has open.
static void *compare_numbers(void *unused) {
    for (int index = 0; index < 2; index++) {
        struct stat now;
        struct statx more;
        int again = open(NAMES[index], O_RDONLY);
        assert(stat(NAMES[index], &now) == 0 && is_same(now, first[index]));
        assert(fstat(files[index], &now) == 0 && is_same(now, first[index]));
        assert(fstat(again, &now) == 0 && is_same(now, first[index]) && close(again) == 0);
        assert(statx(AT_FDCWD, NAMES[index], 0, STATX_INO, &more) == 0 && more.stx_ino == first[index].st_ino);
        assert(makedev(more.stx_dev_major, more.stx_dev_minor) == first[index].st_dev);
        assert(stat("other", &now) == 0 && !is_same(now, first[index]));
    }
    return unused;
}

static void *keep_open(void *unused) {
    open_own(1);
    pthread_barrier_wait(&both), pthread_barrier_wait(&both);
    compare_numbers(NULL);
    pthread_barrier_wait(&both);
    return unused;
}

static void numbers(void) {
    pthread_t thread;
    pthread_barrier_init(&both, NULL, 2);
    open_own(0);
    assert(pthread_create(&thread, NULL, keep_open, NULL) == 0);
    pthread_barrier_wait(&both), gate();
    compare_numbers(NULL), in_thread(compare_numbers);
    pthread_barrier_wait(&both), pthread_barrier_wait(&both);
    assert(pthread_join(thread, NULL) == 0);
    puts("right");
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "mark")) mark();
    if (!strcmp(argv[1], "threads_mark")) threads_mark();
    if (!strcmp(argv[1], "named_input")) named_input();
    if (!strcmp(argv[1], "numbers")) numbers();
}
