// Under `continue`: a section moves 10 between two accounts, and an initialiser withdraws them. The first argument names its kind,
// and the second what the thread does next. Meanwhile `main` uses the same initialiser, and then waits for the mutex.
#include "stories.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, inner = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static volatile long from = 100, to;

static void withdraw() { from = from - 10; }

static void by_static() { [[maybe_unused]] static bool is_done = (withdraw(), true); }

static void initialise() {
    if (is("static")) by_static();
    else pthread_once(&once, is("once") ? withdraw : by_static);
}

static void *move(void *given) {
    const char *fate = (const char *)given;
    pthread_mutex_lock(&mutex);
    initialise();
    if (!strcmp(fate, "inner-dies")) pthread_mutex_lock(&inner), pthread_mutex_unlock(&inner);
    cue("initialised"), await_cue("used"), cue("halfway");
    if (strstr(fate, "dies")) raise(SIGKILL);
    if (!strcmp(fate, "leaves")) pthread_exit(nullptr);
    if (!strcmp(fate, "waits")) await_cue("never");
    to = to + 10;
    pthread_mutex_unlock(&mutex);
    pthread_mutex_lock(&mutex);
    to = 0;
    raise(SIGKILL);
    return nullptr;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    handle_deaths();
    pthread_t thread = start(move, argv[2]);
    await_cue("initialised"), initialise(), cue("used");
    pthread_mutex_lock(&mutex);
    printf("%ld %ld\n", from, to), fflush(stdout);
    pthread_mutex_unlock(&mutex);
    CHECK(pthread_join(thread, nullptr) == EOWNERDEAD);
}
