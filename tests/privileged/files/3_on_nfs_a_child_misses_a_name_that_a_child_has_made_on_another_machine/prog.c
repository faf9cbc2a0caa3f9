/* A thread's children look for a file before and after `main`'s child makes it. */
#include "common.h"

static pthread_barrier_t all;

static void *look(void *is_looker) {
    if (is_looker) NEED(system("test -e ../results/image"));
    pthread_barrier_wait(&all);
    pthread_barrier_wait(&all);
    return (void *)(long)(is_looker && !system("test -e ../results/image"));
}

int main(void) {
    NEED(!mkdir("results", 0700) && !mkdir("job", 0700) && !chdir("job"));
    pthread_barrier_init(&all, 0, 3);
    pthread_t first = spawn(look, 0), second = spawn(look, 1);
    pthread_barrier_wait(&all);
    NEED(!system(": >../results/image"));
    pthread_barrier_wait(&all);
    join(first);
    long is_found = join(second);
    ANSWER(is_found, "the child %s the new file", is_found ? "finds" : "does not find");
}
