/* Appends a record of two lines to `table`, under that file's lock. Between them it waits for SIGUSR1. */
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

static volatile sig_atomic_t may_end;

static void note(int signal) { may_end = 1; }

int main(void) {
    signal(SIGUSR1, note);
    FILE *table = fopen("table", "a");
    if (!table || flock(fileno(table), LOCK_EX) || fputs("begin\n", table) < 0 || fflush(table)) return 3;
    fputs("locked\n", stderr);
    while (!may_end) usleep(20000);
    return fputs("end\n", table) < 0 || fclose(table) ? 3 : 0;
}
