// It writes its process id to a file, waits at a gate, and then has a child signal it by that id.
#include <assert.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t signalled;

static void note(int signal) { sem_post(&signalled); }

int main(void) {
    sem_init(&signalled, 0, 0);
    signal(SIGUSR1, note);
    FILE *file = fopen("job.pid", "w");
    assert(fprintf(file, "%d\n", getpid()) > 0 && fclose(file) == 0);
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) usleep(10000);
    assert(system("kill -USR1 $(cat job.pid)") == 0);
    while (sem_wait(&signalled) != 0) {}
    puts("right");
}
