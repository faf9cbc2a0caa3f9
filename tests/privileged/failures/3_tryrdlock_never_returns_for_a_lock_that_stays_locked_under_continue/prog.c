#include "common.h"
static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static pthread_mutex_t robust;
static volatile long count;
static void *end_holding(void *unused) { LOCK(&robust); pthread_rwlock_wrlock(&lock); count++; return 0; }
int main(int argc, char **argv) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes), pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&robust, &attributes);
    join(spawn(end_holding, 0));
    int error = IS_CONTROL ? pthread_rwlock_trywrlock(&lock) : pthread_rwlock_tryrdlock(&lock);
    ANSWER(error == EBUSY || !count, "the try gave %d", error);
}
