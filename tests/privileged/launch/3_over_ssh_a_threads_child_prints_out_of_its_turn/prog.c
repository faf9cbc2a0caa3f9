/* A thread and its children print in turn. In the control main does. */
#include "common.h"

static void *alternate(void *unused) {
    for (int record = 0; record < 100; record++) {
        printf("header %d\n", record), fflush(stdout);
        NEED(!system("echo body"));
    }
    return unused;
}

int main(int argc, char **argv) {
    if (IS_CONTROL) alternate(NULL);
    else join(spawn(alternate, 0));
}
