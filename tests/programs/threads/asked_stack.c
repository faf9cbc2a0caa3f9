/* The alternate stacks are shared memory here. */
#include "common.h"
#include "../asked_stack.h"

static long uses;
static sem_t posted;

static void use_memory_in_handler(void) {
    __atomic_fetch_add(&uses, 1, __ATOMIC_SEQ_CST);
    CHECK(sem_post(&posted) == 0 && write(STDOUT_FILENO, "\n", 1) == 1);
}

int main(void) {
    CHECK(sem_init(&posted, 0, 0) == 0);
    choose_handlers();
    take_signals(NULL);
    pthread_t thread = start(take_signals, NULL);
    take_signals(NULL);
    for (int i = 0; i < 3 * USES; i++) CHECK(sem_wait(&posted) == 0);
    finish(thread);
    CHECK(uses == 3 * USES);
}
