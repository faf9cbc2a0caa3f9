/* The ranks but the first store a result outside any lock, and end as the argument says. With LIBRARY, a library whose
   destructor uses shared memory, or aborts. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifdef LIBRARY
int *left_for_library, library_aborts;

__attribute__((destructor)) static void finish(void) {
    if (library_aborts) abort();
    if (left_for_library) *left_for_library = 42;
}
#else
extern int *left_for_library, library_aborts;

int main(int argc, char **argv) {
    struct { pthread_mutex_t mutex; int count, results[3]; } *shared = lockclock_region("shared", sizeof *shared);
    if (lockclock_rank() == 0) {
        return lockclock_barrier() != 0 || printf("%d %d\n", shared->results[1], shared->results[2]) < 0;
    }
    for (int i = 0; i < 20; i++) pthread_mutex_lock(&shared->mutex), shared->count++, pthread_mutex_unlock(&shared->mutex);
    int *result = &shared->results[lockclock_rank()];
    library_aborts = !strcmp(argv[1], "abort");
    if (!strcmp(argv[1], "library")) left_for_library = result;
    else *result = 42;
    if (!strcmp(argv[1], "quick_exit")) quick_exit(0);
    if (!strcmp(argv[1], "exec")) execlp("sh", "sh", "-c", "[ $# = 5 ]", "sh", "1", "2", "3", "4", "5", NULL);
    return 0;
}
#endif
