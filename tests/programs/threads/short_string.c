/* A thread writes beside a constant string in a section, and waits there for a helper that reads only the string.
   With "renames" it lengthens the string instead, and does not wait. */
#include "common.h"
#include <semaphore.h>

static struct {
    char name[16];
    volatile long visits;
} account __attribute__((aligned(4096))) = {"alpha"};
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t asked, answered;

static void *hold(void *renames) {
    pthread_mutex_lock(&mutex);
    account.visits++;
    if (renames) strcpy(account.name, "alphabet");
    sem_post(&asked);
    if (!renames) sem_wait(&answered);
    usleep(500000);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static void *help(void *unused) {
    char *volatile name = account.name;
    volatile size_t three = 3, nine = 9;
    volatile int absent = 'z';
    static char other[32] __attribute__((aligned(4096))) = "alps";
    sem_wait(&asked);
    printf("%zu %td %td\n", strlen(name), strchr(name, 'p') - name, strchrnul(name, absent) - name);
    printf("%td %p %p\n", (char *)memchr(name, 'h', nine) - name, memchr(name, 'h', three), strchr(name, absent));
    printf("%d %d %d\n", strcmp(name, other) < 0, strcmp(other, name) > 0, strcmp(name, name));
    printf("%d %d %s\n", strncmp(name, other, three), strncmp(name, other, nine) < 0, name);
    printf("%d %d\n", memcmp(name, other, three), memcmp(name, other, nine) < 0);
    printf("%zu %zu %td\n", strnlen(name, three), strnlen(name, nine), strrchr(name, 'a') - name);
    sem_post(&answered);
    return unused;
}

int main(int count, char **arguments) {
    handle_deaths();
    sem_init(&asked, 0, 0), sem_init(&answered, 0, 0);
    pthread_t holder = start(hold, count > 1 ? arguments[1] : NULL), helper = start(help, NULL);
    finish(holder);
    finish(helper);
    return 0;
}
