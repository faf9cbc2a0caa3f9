/* One thread forks again and again, while another's atomic stores keep interrupting it. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static atomic_int is_done, beat;
static int failures;

static void *run_children(void *unused) {
    for (int round = 0, status; round < 100; round++) {
        if (fork() == 0) execlp("true", "true", NULL), _exit(1);
        failures += wait(&status) < 0 || status != 0;
    }
    is_done = 1;
    return unused;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, run_children, NULL);
    for (int count = 0; !is_done; count++) beat = count, usleep(200);
    pthread_join(thread, NULL);
    printf("%d children failed\n", failures);
}
