/* Threads read a long file that main has opened, while each gets a timer's signals. In the control they get none. */
#include "common.h"

static FILE *samples;

static void tick(int signal) {}

static void *count_ends(void *unused) {
    timer_t timer;
    long ends = 0;
    NEED(!timer_create(CLOCK_MONOTONIC, NULL, &timer));
    if (!control) timer_settime(timer, 0, &(struct itimerspec){{0, 300000}, {0, 300000}}, NULL);
    for (double end = now() + 4; now() < end; clearerr(samples)) ends += fgetc(samples) == EOF;
    timer_delete(timer);
    return (void *)ends;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    signal(SIGALRM, tick);
    samples = fopen("samples", "r");
    setvbuf(samples, NULL, _IONBF, 0);
    pthread_t threads[8];
    long ends = 0;
    for (int index = 0; index < 8; index++) threads[index] = spawn(count_ends, 0);
    for (int index = 0; index < 8; index++) ends += join(threads[index]);
    ANSWER(!ends, "the file of 100 MB ended %ld times in its first %ld bytes", ends, ftell(samples));
}
