// Adds up its input. It has a handler for SIGTERM without SA_RESTART, which with an argument a child of its sends.
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static void note(int signal) {}

int main(int count, char **words) {
    sigaction(SIGTERM, &(struct sigaction){.sa_handler = note}, NULL);
    // The child ends when its parent is gone.
    if (count > 1) return getc(popen("while kill $PPID; do sleep 0.05; done 2> /dev/null", "r")) != EOF || errno != EINTR;
    long sum = 0;
    for (long value; scanf("%ld", &value) == 1;) fprintf(stderr, "%ld so far\n", sum += value);
    if (ferror(stdin)) perror("the input is cut short");
    printf("%ld\n", sum);
}
