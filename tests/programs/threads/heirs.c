/* What a child has of the program's, whichever thread starts it. The input has the numbers to 1000. */
#include "stories.h"
#include <sys/wait.h>

static volatile int global, is_child;

static void note_fork(void) { is_child = 1; }

static void *fail_to_start(void *unused) {
    volatile int *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    volatile int *copied = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    volatile char *file = map_file("mapped", 4096);
    for (volatile int is_vfork = 0; is_vfork < 2; is_vfork++) {
        volatile int local = 0;
        global = shared[0] = shared[1] = *copied = 0;
        pid_t child = is_vfork ? vfork() : fork();
        if (child == 0) {
            shared[1] = 1, file[is_vfork] = 'c';
            execlp("no-such-tool", "tool", NULL);
            global = local = shared[0] = *copied = errno;
            _exit(127);
        }
        CHECK(waitpid(child, NULL, 0) == child);
        printf("%d %d %d %d %d\n", global, local, shared[0], shared[1], *copied);
    }
    pid_t child = vfork();
    if (child == 0) setenv("HEIRS_OWN", "1", 1), execlp("true", "true", NULL), _exit(127);
    CHECK(waitpid(child, NULL, 0) == child && getenv("PATH") && !is_child);
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    if (is("stores")) {
        pthread_atfork(NULL, NULL, note_fork);
        fail_to_start(NULL), in_thread(fail_to_start), fail_to_start(NULL);
    } else {
        CHECK(!"a story");
    }
    return 0;
}
