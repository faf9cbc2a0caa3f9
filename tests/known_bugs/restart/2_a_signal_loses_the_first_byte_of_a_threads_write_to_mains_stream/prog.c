/* Threads log to a stream that main has opened, while each gets a timer's signals. In the control they get none. */
#include "common.h"

static FILE *rows;

static void tick(int signal) {}

static void *log_rows(void *unused) {
    timer_t timer;
    NEED(!timer_create(CLOCK_MONOTONIC, NULL, &timer));
    if (!control) timer_settime(timer, 0, &(struct itimerspec){{0, 300000}, {0, 300000}}, NULL);
    for (double end = now() + 4; now() < end;) NEED(fputs("ABC\n", rows) >= 0 && !fflush(rows));
    timer_delete(timer);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    signal(SIGALRM, tick);
    rows = fopen("rows", "w+");
    pthread_t threads[8];
    for (int index = 0; index < 8; index++) threads[index] = spawn(log_rows, 0);
    for (int index = 0; index < 8; index++) join(threads[index]);
    rewind(rows);
    int all = 0, broken = 0;
    for (char row[16]; fgets(row, sizeof row, rows); all++) broken += !!strcmp(row, "ABC\n");
    ANSWER(!broken, "%d of %d rows are broken", broken, all);
}
