/* calling_rank nothing|library|generated|loaded|needed: a marked rank that calls such unknown code once it has a region. */
#include "generate.h"
#include <dlfcn.h>
#include <lockclock.h>
#include <stdio.h>

Doubler twice, *registered;

int main(int count, char **arguments) {
    assert(twice(1) == 2);
    long *answers = lockclock_region("answers", lockclock_ranks() * sizeof *answers);
    int is_needed = strcmp(arguments[1], "needed") == 0;
    void *loaded = dlopen(strcmp(arguments[1], "loaded") == 0 ? "./libloaded.so" : "./libregistering.so", RTLD_NOW);
    assert(answers && loaded);
    Doubler *doubler = strcmp(arguments[1], "generated") == 0 ? generate() : is_needed ? registered : twice;
    answers[lockclock_rank()] = strcmp(arguments[1], "nothing") == 0 ? 42 : doubler(21);
    assert(dlclose(loaded) == 0 && lockclock_barrier() == 0 && answers[1] == 42);
    if (lockclock_rank() == 0) puts("done");
}
