/* `main` keeps an array on its stack, as Fortran does, and lends it to threads. It must not be copied for that. */
#include "common.h"
#include <signal.h>
#include <sys/resource.h>
#include <sys/wait.h>

enum { WORDS = 16 << 20, PART = WORDS / TEAM };

static long *array;
static volatile sig_atomic_t signals;

static void count(int number) { signals += number == SIGUSR1; }

static void *negate(void *number) {
    for (long i = (long)number * PART; i < (long)number * PART + 1000; i++) array[i] = -array[i];
    return NULL;
}

int main(void) {
    long words[WORDS];
    struct rusage usage;
    int status;
    array = words;
    for (long i = 0; i < WORDS; i++) words[i] = i;

    signal(SIGUSR1, count);
    CHECK(!raise(SIGUSR1) && signals == 1 && !system("true"));
    pid_t child = fork();
    if (!child) execlp("true", "true", NULL), _exit(1);
    CHECK(waitpid(child, &status, 0) == child && !status);

    team(negate);
    for (long i = 0; i < PART * TEAM; i++) CHECK(words[i] == (i % PART < 1000 ? -i : i));
    CHECK(!getrusage(RUSAGE_SELF, &usage) && usage.ru_maxrss * 1024 < 3 * (long)sizeof words / 2);
}
