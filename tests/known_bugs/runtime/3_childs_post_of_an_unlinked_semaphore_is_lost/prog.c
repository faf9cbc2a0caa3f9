/* A child says that it is ready by a semaphore, and then runs another program. */
#include "common.h"
#include <sys/wait.h>

int main(int argc, char **argv) {
    char name[64];
    sprintf(name, "/ready-%d-%.0f", getpid(), now() * 1e6);
    sem_t *ready = sem_open(name, O_CREAT | O_EXCL, 0600, 0);
    NEED(ready != SEM_FAILED && (IS_CONTROL || !sem_unlink(name)));
    if (!fork()) {
        if (!sem_post(ready)) execl("/bin/true", "true", NULL);
        _exit(1);
    }
    int status;
    NEED(wait(&status) > 0 && status == 0);
    int is_posted = !sem_trywait(ready);
    sem_unlink(name);
    ANSWER(is_posted, "the child's post has %s", is_posted ? "come" : "been lost");
}
