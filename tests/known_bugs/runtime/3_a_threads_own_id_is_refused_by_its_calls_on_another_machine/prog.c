/* Each thread has a descriptor's signals sent to itself, as profilers do, and reads its limit, both by its own id. */
#include "common.h"
#include <sys/resource.h>

static pthread_barrier_t all;

static void *name_itself(void *unused) {
    struct f_owner_ex owner = {F_OWNER_TID, gettid()};
    struct rlimit limit;
    long refusals = fcntl(open("prog", O_RDONLY), F_SETOWN_EX, &owner) != 0;
    refusals += prlimit(gettid(), RLIMIT_STACK, NULL, &limit) != 0;
    pthread_barrier_wait(&all);
    return (void *)refusals;
}

int main(void) {
    pthread_barrier_init(&all, NULL, 3);
    pthread_t threads[] = {spawn(name_itself, 0), spawn(name_itself, 0), spawn(name_itself, 0)};
    long refusals = join(threads[0]) + join(threads[1]) + join(threads[2]);
    ANSWER(!refusals, "%ld of 6 calls were refused", refusals);
}
