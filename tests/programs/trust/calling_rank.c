/* calling_rank nothing|library|generated|loaded: a marked rank that calls such unknown code once it has a region. */
#include "generate.h"
#include <dlfcn.h>
#include <lockclock.h>
#include <stdio.h>

Doubler twice;

int main(int count, char **arguments) {
    assert(twice(1) == 2);
    long *answers = lockclock_region("answers", lockclock_ranks() * sizeof *answers);
    void *loaded = dlopen("./libloaded.so", RTLD_NOW);
    Doubler *doubler = dlsym(loaded, "twice");
    assert(answers && loaded && doubler);
    if (strcmp(arguments[1], "library") == 0) doubler = twice;
    if (strcmp(arguments[1], "generated") == 0) doubler = generate();
    answers[lockclock_rank()] = strcmp(arguments[1], "nothing") == 0 ? 42 : doubler(21);
    assert(dlclose(loaded) == 0 && lockclock_barrier() == 0 && answers[1] == 42);
    if (lockclock_rank() == 0) puts("done");
}
