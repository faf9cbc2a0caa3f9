#include "common.h"

char *openblas_get_config(void);

static void *measure(void *text) { return (void *)strlen(text ? text : openblas_get_config()); }

int main(int argc, char **argv) {
    char *text = openblas_get_config();
    long own = strlen(text), its = join(spawn(measure, IS_CONTROL ? 0 : (long)text));
    ANSWER(own == its, "main finds %ld characters, and a thread %ld", own, its);
}
