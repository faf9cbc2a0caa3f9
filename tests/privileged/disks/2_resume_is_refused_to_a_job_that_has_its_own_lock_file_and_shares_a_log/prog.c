/* Usage: prog [try]. Keeps a lock that says that it runs, and logs its start and its end. */
#include "gate.h"
#include <sys/file.h>

static void note(const char *text) {
    FILE *log = fopen("survey.log", "a");
    if (!log || fputs(text, log) < 0 || fclose(log)) exit(3);
}

int main(int argc, char **argv) {
    if (flock(open("job.lock", O_RDWR | O_CREAT, 0666), argc > 1 ? LOCK_EX | LOCK_NB : LOCK_EX)) return 3;
    note("started\n");
    fputs("at work\n", stderr);
    for (int step = 0; step < 100; step++) usleep(100000);
    note("ended\n");
}
