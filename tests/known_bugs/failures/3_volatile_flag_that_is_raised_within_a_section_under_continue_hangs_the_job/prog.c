/* A thread raises a volatile flag within a section, and waits there for the answer. In the control it does so by an atomic release. */
#include "common.h"

MUTEX(own_lock);
static volatile int *asked, *answered;

static void *ask(void *unused) {
    LOCK(&own_lock);
    if (control) __atomic_store_n((int *)asked, 1, __ATOMIC_RELEASE);
    else *asked = 1;
    while (!*answered) usleep(1000);
    UNLOCK(&own_lock);
    return unused;
}

static void *answer(void *unused) {
    while (!*asked) usleep(1000);
    *answered = 1;
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL, asked = apart(sizeof *asked), answered = apart(sizeof *answered);
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    pthread_t asker = spawn(ask, 0), answerer = spawn(answer, 0);
    join(asker), join(answerer);
    ANSWER(1, "the flag has been seen and answered");
}
