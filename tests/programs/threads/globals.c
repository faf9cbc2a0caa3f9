/* Globals, main's stack, arguments, environment and working directory are the same in every thread. */
#include "common.h"
#include <sys/stat.h>

static int initialised[TEAM] = {1, 2, 3, 4, 5, 6};
static char sparse[1L << 30];
static int constructed;
static char **arguments;
static const char *variable, *option;
static long *on_stack;
static pthread_barrier_t *barrier;

__attribute__((constructor)) static void construct(void) { constructed++; }

static void *work(void *number) {
    long me = (long)number;
    char folder[4096];
    CHECK(constructed == 1 && strcmp(arguments[2], "value") == 0 && strcmp(option, "value") == 0);
    CHECK(strcmp(variable, "set by main") == 0 && strcmp(getenv("GREETING"), variable) == 0);
    CHECK(strcmp(strrchr(getcwd(folder, sizeof folder), '/'), "/inner") == 0);
    initialised[me] *= 10;
    sparse[me << 27] = me + 1;
    for (long i = me; i < 100000; i += TEAM) on_stack[i] = i;
    pthread_barrier_wait(barrier);
    for (long i = 0; i < 100000; i++) CHECK(on_stack[i] == i);
    return NULL;
}

int main(int argc, char **argv) {
    long array[100000];
    pthread_barrier_t local_barrier;
    CHECK(getopt(argc, argv, "o:") == 'o');
    option = optarg;
    arguments = argv;
    setenv("GREETING", "set by main", 1);
    variable = getenv("GREETING");
    mkdir("inner", 0777);
    CHECK(chdir("inner") == 0);
    on_stack = array;
    pthread_barrier_init(barrier = &local_barrier, NULL, TEAM);
    team(work);

    long sum = 0;
    for (int i = 0; i < 100000; i++) sum += array[i];
    for (long i = 0; i < TEAM; i++) printf("%d %d\n", initialised[i], sparse[i << 27]);
    fprintf(stdout, "sum %ld, constructed %d, optind %d\n", sum, constructed, optind);
    return 0;
}
