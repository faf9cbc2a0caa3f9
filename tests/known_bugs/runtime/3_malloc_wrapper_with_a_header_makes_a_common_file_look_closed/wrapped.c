#include <pthread.h>
#include <stdio.h>
#include <string.h>

#ifdef CONTROL
#define HEADER 0
#else
#define HEADER 16 /* where such wrappers keep the size */
#endif

char *__libc_realloc(void *, size_t);
void __libc_free(void *);

void *realloc(void *block, size_t size) {
    char *start = __libc_realloc(block ? (char *)block - HEADER : 0, size + HEADER);
    return start ? start + HEADER : 0;
}
void *malloc(size_t size) { return realloc(0, size); }
void *calloc(size_t count, size_t size) { return memset(realloc(0, count * size), 0, count * size); }
void free(void *block) {
    if (block) __libc_free((char *)block - HEADER);
}

static void *report(void *file) { return fputs("line\n", file), NULL; }

int main(void) {
    FILE *file = fopen("lines", "w");
    pthread_t thread;
    pthread_create(&thread, 0, report, file);
    pthread_join(thread, 0);
    if (ftell(file) == 5) puts("done");
    return fclose(file);
}
