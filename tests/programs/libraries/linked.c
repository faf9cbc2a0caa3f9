/* Threads share the globals of libraries that the program was linked with, also those that it names itself. */
#include "../threads/common.h"

extern long total;
extern char *motto;
extern pthread_mutex_t guard;
int add(long amount);

static void *count(void *number) {
    CHECK(strcmp(motto, "every thread counts") == 0);
    for (int i = 1; i <= 10; i++) CHECK(add((long)number) == 100 + i);
    pthread_mutex_lock(&guard);
    total++;
    pthread_mutex_unlock(&guard);
    return NULL;
}

int main(void) {
    team(count);
    printf("total %ld\n", total);
}
