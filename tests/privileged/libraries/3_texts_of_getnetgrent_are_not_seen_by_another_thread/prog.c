#include "common.h"
#include <netdb.h>

static char *host, *user, *domain;

static void *compare(void *unused) { return (void *)(long)(!strcmp(host, "node7") && !strcmp(user, "ada") && !strcmp(domain, "survey")); }

int main(int argc, char **argv) {
    NEED(setnetgrent("solvers") && getnetgrent(&host, &user, &domain));
    long count = IS_CONTROL ? 2 * (long)compare(0) : join(spawn(compare, 0)) + join(spawn(compare, 0));
    ANSWER(count == 2, "%ld of 2 readers have found the entry", count);
}
