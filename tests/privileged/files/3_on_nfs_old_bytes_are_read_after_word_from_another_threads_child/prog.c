/* `main` has a file open while a thread's child changes it, and reads it again when that has told `main` itself. */
#include "common.h"

static pthread_barrier_t all;
static int said, is_by_name;

static void *update(void *is_updater) {
    FILE *child = is_updater ? popen(is_by_name ? "printf 2 1<>model; : >../changed.cue" : "printf 2 1<>model; echo", "r") : 0;
    if (child) said = fileno(child);
    pthread_barrier_wait(&all);
    pthread_barrier_wait(&all);
    return (void *)(long)(child && pclose(child));
}

int main(int argc, char **argv) {
    char model, word;
    is_by_name = argc > 1;
    pthread_barrier_init(&all, 0, 3);
    NEED(!system("printf 1 >model"));
    int file = open("model", O_RDONLY | O_CLOEXEC);
    NEED(pread(file, &model, 1, 0) == 1);
    pthread_t first = spawn(update, 0), second = spawn(update, (void *)1);
    pthread_barrier_wait(&all);
    if (is_by_name) await("../changed");
    NEED((is_by_name || read(said, &word, 1) == 1) && pread(file, &model, 1, 0) == 1);
    pthread_barrier_wait(&all);
    join(first), join(second);
    ANSWER(model == '2', "the child wrote 2, and main reads %c", model);
}
