/* Has a child find its task by the inode, and removes it. */
#include "common.h"

int main(void) {
    struct stat task;
    NEED(!stat("queue/task", &task));
    fputs("at first\n", stderr);
    await("first");
    /* An open pipe puts further checkpoints off. */
    int ends[2];
    NEED(!pipe(ends));
    char command[100];
    sprintf(command, "find queue -inum %lu | grep -q task", task.st_ino);
    int status = system(command);
    NEED(!unlink("queue/task"));
    fputs("at end\n", stderr);
    await("end");
    ANSWER(!status, "the child has %s the task", status ? "missed" : "found");
}
