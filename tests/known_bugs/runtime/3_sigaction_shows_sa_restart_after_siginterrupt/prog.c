#include "gate.h"

static void note(int number) {}

int main(int count, char **words) {
    struct sigaction action = {.sa_handler = note};
    signal(SIGALRM, note);
    if (count > 1) sigaction(SIGALRM, &action, NULL);
    else siginterrupt(SIGALRM, 1);
    sigaction(SIGALRM, NULL, &action);
    printf("%d\n", !!(action.sa_flags & SA_RESTART));
}
