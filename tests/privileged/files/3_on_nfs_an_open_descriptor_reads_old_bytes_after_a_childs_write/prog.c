/* `main` has a file open while a thread's child changes it, and reads it again when that has ended. */
#include "common.h"

static sem_t updated;

static void *update(void *unused) { return (void *)(long)system("printf 2 1<>model"); }
static void *fill_first_machine(void *unused) { sem_wait(&updated); return 0; }

int main(void) {
    char model;
    sem_init(&updated, 0, 0);
    NEED(!system("printf 1 >model"));
    int file = open("model", O_RDONLY | O_CLOEXEC);
    NEED(pread(file, &model, 1, 0) == 1);
    pthread_t first = spawn(fill_first_machine, 0);
    NEED(!join(spawn(update, 0)));
    sem_post(&updated), join(first);
    NEED(pread(file, &model, 1, 0) == 1);
    ANSWER(model == '2', "the child wrote 2, and main reads %c", model);
}
