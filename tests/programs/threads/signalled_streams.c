/* Threads read one stream of main's and write another, while each gets a timer's signals. */
#include "../../harness/common.h"

enum { THREADS = 8, ROWS = 500 };

static FILE *samples, *rows;

static void tick(int signal) {}

static void *copy(void *unused) {
    timer_t timer;
    long ends = 0;
    NEED(!timer_create(CLOCK_MONOTONIC, NULL, &timer));
    timer_settime(timer, 0, &(struct itimerspec){{0, 300000}, {0, 300000}}, NULL);
    for (int row = 0; row < ROWS; row++) {
        ends += fgetc(samples) == EOF;
        NEED(fputs("ABC\n", rows) >= 0 && !fflush(rows));
    }
    timer_delete(timer);
    return (void *)ends;
}

int main(void) {
    signal(SIGALRM, tick);
    samples = fopen("samples", "w+"), rows = fopen("rows", "w+");
    NEED(!ftruncate(fileno(samples), THREADS * ROWS) && !setvbuf(samples, NULL, _IONBF, 0));
    pthread_t threads[THREADS];
    long ends = 0, whole = 0;
    for (int index = 0; index < THREADS; index++) threads[index] = spawn(copy, 0);
    for (int index = 0; index < THREADS; index++) ends += join(threads[index]);
    rewind(rows);
    for (char row[16]; fgets(row, sizeof row, rows);) whole += !strcmp(row, "ABC\n");
    printf("%ld ends, %ld whole rows\n", ends, whole);
}
