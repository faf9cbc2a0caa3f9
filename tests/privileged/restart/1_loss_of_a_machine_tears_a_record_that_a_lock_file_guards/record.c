/* Adds a record of two lines to `table`, which it opens in the mode of its argument, under the lock of `table.lock`.
   Between the lines it waits for SIGUSR1. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

static volatile sig_atomic_t may_end;

static void note(int signal) { may_end = 1; }

int main(int argc, char **argv) {
    signal(SIGUSR1, note);
    int lock = open("table.lock", O_WRONLY | O_CREAT, 0600);
    FILE *table = flock(lock, LOCK_EX) ? NULL : fopen("table", argv[1]);
    if (!table || fseek(table, 0, SEEK_END) || fputs("begin\n", table) < 0 || fflush(table)) return 3;
    fputs("locked\n", stderr);
    while (!may_end) usleep(20000);
    return fputs("finish\n", table) < 0 || fclose(table) || close(lock) ? 3 : 0;
}
