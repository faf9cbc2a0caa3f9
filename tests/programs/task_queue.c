// Claims the tasks in `queue/todo` in four ways, and prints those that it has won. Then it says "at one", and waits for a file of that name.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char task[32], claim[32], done[32];
    for (int shot = 0; shot < atoi(argv[1]); shot++) {
        sprintf(task, "queue/todo/%d", shot), sprintf(claim, "queue/taken/%d", shot), sprintf(done, "queue/done/%d", shot);
        if (shot % 4 == 0 ? unlink(task) : rename(task, claim)) continue;
        if (shot % 4 == 1 && rename(claim, done) || shot % 4 == 2 && unlink(claim)) return 3;
        printf("%d\n", shot);
    }
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(10000);
}
