/* One shot after another, each in a thread of its own with one region. With an argument, a chain of tasks instead. */
#include "common.h"

#include <pthread.h>

static void *shoot(void *unused) {
    int members = 0;
#pragma omp parallel num_threads(2) reduction(+ : members)
    members++;
    CHECK(members == 2);
    return unused;
}

static void walk(long left) {
#pragma omp task
    if (left > 0) walk(left - 1);
}

int main(int count, char **arguments) {
    if (count > 1) walk(atol(arguments[1]));
    for (int shot = 0; shot < 150 && count == 1; shot++) {
        pthread_t thread;
        CHECK(pthread_create(&thread, NULL, shoot, NULL) == 0 && pthread_join(thread, NULL) == 0);
    }
}
