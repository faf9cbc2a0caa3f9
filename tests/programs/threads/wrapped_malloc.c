/* Threads print to one file, in a program whose `malloc` has work left when libc's returns. */
#include "common.h"

void *__libc_malloc(size_t bytes);

static FILE *file;

void *malloc(size_t bytes) {
    void *volatile block = __libc_malloc(bytes);
    return block;
}

static void *print_lines(void *text) {
    for (int i = 0; i < 50; i++) fprintf(file, "line %d\n", i);
    return strdup("done");
}

int main(void) {
    CHECK((file = fopen("lines", "w")) && fputs("first\n", file) >= 0);
    team(print_lines);
    puts(finish(start(print_lines, NULL)));
    CHECK(fclose(file) == 0 && fflush(stdout) == 0);
    return system("wc -l lines");
}
