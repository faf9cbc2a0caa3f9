/* `main` is told the processor time of a child that another thread has waited for. */
#include "common.h"
#include <sys/resource.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <time.h>

static void *run_child(void *program) {
    pid_t child = fork();
    if (!child) execl(program, program, "compute", NULL), _exit(1);
    CHECK(waitpid(child, NULL, 0) == child);
    return NULL;
}

int main(int argc, char **argv) {
    if (argc > 1) {
        while (clock() < CLOCKS_PER_SEC / 5) {}
        return 0;
    }
    finish(start(run_child, argv[0]));
    struct rusage usage;
    struct tms ticks;
    CHECK(getrusage(RUSAGE_CHILDREN, &usage) == 0 && times(&ticks) != -1);
    CHECK(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec > 0 || usage.ru_utime.tv_usec + usage.ru_stime.tv_usec > 150000);
    CHECK(ticks.tms_cutime + ticks.tms_cstime >= 15);
}
