/* Each rank counts its SIGUSR1 until the file `go` is there. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int lockclock_rank(void);

static volatile sig_atomic_t count;

static void note(int number) { count += number == SIGUSR1; }

int main(void) {
    signal(SIGUSR1, note);
    fputs("ready\n", stderr);
    while (access("go", F_OK) != 0) usleep(20000);
    printf("rank %d has had %d\n", lockclock_rank(), count);
    return 0;
}
