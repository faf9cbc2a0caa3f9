/* Takes the task from each of many folders, and in the end removes the folders. */
#include "common.h"

enum { FOLDERS = 1000 };

int main(void) {
    char path[64];
    int ends[2];
    await("take");
    /* An open pipe puts checkpoints off. */
    NEED(!pipe(ends) && !close(ends[1]));
    for (int i = 0; i < FOLDERS; i++) sprintf(path, "queue/%d/task", i), unlink(path);
    fputs("taken\n", stderr);
    await("finish");
    for (int i = 0; i < FOLDERS; i++) sprintf(path, "queue/%d", i), rmdir(path);
    int error = rmdir("queue") ? errno : 0;
    ANSWER(!error, "rmdir: %s", strerror(error));
}
