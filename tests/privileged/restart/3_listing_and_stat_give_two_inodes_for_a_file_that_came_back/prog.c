/* Finds its task in a listing by the inode, and removes it. */
#include "common.h"
#include <dirent.h>

int main(void) {
    struct stat task;
    NEED(!stat("queue/task", &task));
    fputs("at first\n", stderr);
    await("first");
    /* An open pipe puts further checkpoints off. */
    int ends[2], found = 0;
    NEED(!pipe(ends) && !close(ends[1]));
    DIR *queue = opendir("queue");
    for (struct dirent *entry; (entry = readdir(queue));) found += entry->d_ino == task.st_ino;
    NEED(!unlink("queue/task"));
    fputs("at end\n", stderr);
    await("end");
    ANSWER(found == 1, "%d entries have the task's inode", found);
}
