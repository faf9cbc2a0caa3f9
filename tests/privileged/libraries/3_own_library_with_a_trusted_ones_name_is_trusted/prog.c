/* A thread sets a flag by a library's atomic store. `main` hears of that by a file, and loads the flag. */
#include "common.h"

void set(int *flag);
int is_set(int *flag);

static int *flag;

static void *work(void *is_setter) {
    await("read");
    if (is_setter) set(flag), cue("set");
    await_computing("judged");
    return 0;
}

int main(void) {
    flag = apart(4);
    pthread_t first = spawn(work, 0), second = spawn(work, 1);
    NEED(!is_set(flag));
    cue("read");
    await_computing("set");
    int seen = is_set(flag);
    cue("judged");
    join(first), join(second);
    ANSWER(seen, "the flag is %d after it was set", seen);
}
