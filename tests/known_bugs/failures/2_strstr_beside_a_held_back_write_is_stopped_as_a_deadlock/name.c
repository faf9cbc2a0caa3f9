/* A thread counts a visit under the account's mutex, and asks a helper to search the account's constant name. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
void lockclock_handles_deaths(void) __attribute__((weak));
struct {
    char name[16];
#ifdef APART
    char gap[256];
#endif
    long visits;
} account __attribute__((aligned(64))) = {"alpha"};
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t asked, answered;

static void *holder(void *unused) {
    pthread_mutex_lock(&mutex);
    account.visits++;
    sem_post(&asked), sem_wait(&answered);
    pthread_mutex_unlock(&mutex);
    return 0;
}

static void *helper(void *unused) {
    sem_wait(&asked);
    printf("%td\n", strstr(account.name, "ha") - account.name);
    sem_post(&answered);
    return 0;
}

int main(void) {
    pthread_t one, other;
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    sem_init(&asked, 0, 0), sem_init(&answered, 0, 0);
    pthread_create(&one, 0, holder, 0), pthread_create(&other, 0, helper, 0);
    pthread_join(one, 0), pthread_join(other, 0);
}
