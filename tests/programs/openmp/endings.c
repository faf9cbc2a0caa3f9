/* A program may end while its pool waits, or from within a region, and a mistake ends it with the reason. */
#include "common.h"

#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>

static int own, flag;
#pragma omp threadprivate(own)

int main(int count, char **arguments) {
    CHECK(count == 2);
    const char *how = arguments[1];
    omp_lock_t lock;
    omp_event_handle_t event;
    int *volatile leaders = &own;
    omp_init_lock(&lock);
    omp_set_lock(&lock);
    puts("begun");
#pragma omp parallel
    if (omp_get_thread_num() == 2) {
        if (!strcmp(how, "exit")) exit(7);
        if (!strcmp(how, "killed")) raise(SIGKILL);
        if (!strcmp(how, "unset")) omp_unset_lock(&lock);
        if (!strcmp(how, "store")) *leaders = 1;
        while (!strcmp(how, "flush") && !flag) {
#pragma omp flush
        }
        if (!strcmp(how, "generated")) {
            unsigned char *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            *code = 0xC3; /* ret */
            CHECK(mprotect(code, 4096, PROT_READ | PROT_EXEC) == 0);
            ((void (*)(void))code)();
        }
        if (!strcmp(how, "detach")) {
#pragma omp task detach(event)
            omp_fulfill_event(event);
        }
    }
    omp_unset_lock(&lock);
    if (!strcmp(how, "pthread_exit")) pthread_exit(NULL);
    return 3;
}
