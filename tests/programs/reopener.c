// Stories of a program that opens its standard output by name. The first argument picks one.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

#define NEED(ok) ((ok) ? (void)0 : (perror(#ok), exit(99)))
#define IS(way) (!strcmp(words[1], way))

static void in_thread(void *(*body)(void *), void *argument) {
    pthread_t thread;
    NEED(!pthread_create(&thread, NULL, body, argument) && !pthread_join(thread, NULL));
}

static void *add_note(void *log) {
    rewind(log);
    NEED(fputs("a note\n", log) >= 0 && !fflush(log));
    return NULL;
}

static void *overwrite(void *unused) {
    int file = open("/dev/stdout", O_WRONLY);
    NEED(write(file, "TH", 2) == 2 && write(file, "E", 1) == 1 && !close(file));
    return unused;
}

static void *lock_record(void *unused) {
    NEED(!lockf(1, F_TLOCK, 0));
    return unused;
}

int main(int count, char **words) {
    static char text[5 << 20];
    NEED(count > 1 && puts("the first line of results") >= 0 && !fflush(stdout));
    if (IS("copy")) add_note(fdopen(dup(open("/dev/stdout", O_WRONLY | O_APPEND)), "w"));
    if (IS("thread")) in_thread(add_note, fopen("/dev/stdout", "a"));
    if (IS("own")) in_thread(overwrite, NULL);
    if (IS("empty")) add_note(fopen("/dev/stdout", "w"));
    if (IS("read-long")) NEED(write(1, text, sizeof text) == sizeof text);
    if (IS("read") || IS("read-long")) NEED(read(open("/dev/stdout", O_RDONLY), text, 7) == 7 && puts(text) >= 0);
    if (IS("flock")) NEED(!flock(1, LOCK_EX | LOCK_NB));
    if (IS("lockf")) in_thread(lock_record, NULL);
    if (IS("rest")) {
        int log = open("/dev/stdout", O_WRONLY | O_APPEND), header = open("/dev/stdout", O_WRONLY), twin = dup(header);
        NEED(write(header, "T", 1) == 1 && !lseek(log, 0, SEEK_SET) && write(1, "resting\n", 8) == 8);
        while (!access("hold", F_OK)) usleep(10000);
        NEED(write(twin, "H", 1) == 1 && write(header, "E", 1) == 1 && write(1, "awake\n", 6) == 6 && write(log, "a note\n", 7) == 7);
        return 0;
    }
    if (!IS("copy") && !IS("thread")) puts("the last");
    return 0;
}
