/* Rank 1 appends a pick under a robust mutex, and returns from `main` there. In the control it unlocks first. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t mutex; long length, pick; } *list = lockclock_region("list", sizeof *list);
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
    if (lockclock_rank() == 0) pthread_mutex_init(&list->mutex, &robust);
    lockclock_barrier();
    if (lockclock_rank() == 1) {
        LOCK(&list->mutex);
        __atomic_fetch_add(&list->length, 1, __ATOMIC_SEQ_CST);
        list->pick = 1;
        if (IS_CONTROL) UNLOCK(&list->mutex);
        return cue("held"), 0;
    }
    await("held");
    int locks = !strcmp(argv[2], "lock"), result = locks ? LOCK(&list->mutex) : lockclock_barrier();
    ANSWER(list->length == list->pick, "the %s gave %d, length %ld and pick %ld", argv[2], result, list->length, list->pick);
    if (locks) UNLOCK(&list->mutex);
}
