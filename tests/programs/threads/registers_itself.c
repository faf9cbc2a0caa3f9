/* Under `continue`: within a section, an initialiser or a plugin's constructor adds to a guarded list. The arguments say which of
   the two, whether the section "adds" an entry first, and whether its thread "lives", "dies", "dies-within" the addition, or "waits"
   there until `main` has asked for the same. */
#include "stories.h"
#include <dlfcn.h>
#include <semaphore.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static sem_t initialised, followed;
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
    if (!strcmp(arguments[3], "waits")) sem_post(&initialised), sem_wait(&followed);
    if (!strcmp(arguments[3], "dies")) raise(SIGKILL);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    handle_deaths();
    CHECK(!sem_init(&initialised, 0, 0) && !sem_init(&followed, 0, 0));
    pthread_t holder = start(hold, argv);
    if (!strcmp(argv[3], "waits")) {
        sem_wait(&initialised), initialise();
        CHECK(count == 2);
        sem_post(&followed);
    }
    pthread_join(holder, NULL);
    pthread_mutex_lock(&mutex);
    int found = count;
    initialise();
    for (int i = 0; i < count; i++) CHECK(entries[i] == 7);
    printf("%d %d\n", found, count);
}
