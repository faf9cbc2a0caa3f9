/* Makes and removes many files while a timer puts checkpoints off, and keeps a few. Without the timer it then adds to those. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { FILES = 4000, KEPT_EVERY = 1000 };

static void append(const char *format, long number) {
    char name[256];
    snprintf(name, sizeof name, format, number);
    int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (write(file, "x\n", 2) != 2 || close(file) || format[0] == 's' && unlink(name)) exit(3);
}

static void await(const char *name) {
    fprintf(stderr, "awaits %s\n", name);
    while (access(name, F_OK)) usleep(20000);
}

int main(void) {
    timer_t timer;
    if (timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer)) return 3;
    for (long i = 0; i < FILES; i++) append(i % KEPT_EVERY ? "scratch_%0200ld" : "kept_%ld", i);
    await("go");
    timer_delete(timer);
    await("add");
    for (long i = 0; i < FILES; i += KEPT_EVERY) append("kept_%ld", i);
    await("finish");
}
