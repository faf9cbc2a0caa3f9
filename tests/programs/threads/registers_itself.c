/* Under `continue`: within a section, an initialiser or a plugin's constructor adds to a guarded list. The arguments say which of
   the two, whether the section "adds" an entry first, and whether its thread "lives", "dies" or "dies-within" the addition. */
#include "stories.h"
#include <dlfcn.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static int entries[4], count;
static __thread int dies_within;

void add_entry(void) {
    entries[count++] = 7;
    if (dies_within) raise(SIGKILL);
}

static void initialise(void) { CHECK(is("once") ? pthread_once(&once, add_entry) == 0 : !!dlopen("../registrant", RTLD_NOW)); }

static void *hold(void *given) {
    char **arguments = given;
    pthread_mutex_lock(&mutex);
    if (!strcmp(arguments[2], "adds")) add_entry();
    dies_within = !strcmp(arguments[3], "dies-within");
    initialise();
    if (!strcmp(arguments[3], "dies")) raise(SIGKILL);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    handle_deaths();
    pthread_join(start(hold, argv), NULL);
    pthread_mutex_lock(&mutex);
    int found = count;
    initialise();
    for (int i = 0; i < count; i++) CHECK(entries[i] == 7);
    printf("%d %d\n", found, count);
}
