/* Drops pages of private mappings whose files have no name, or lie on other mappings. With an argument, one that it has stored to. */
#include "../common.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { PAGE = 4096, WRITABLE = PROT_READ | PROT_WRITE };

static char *map(char *place, int pages, int access, int file) {
    char *start = mmap(place, pages * PAGE, access, MAP_PRIVATE | (place ? MAP_FIXED : 0) | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static void drop(volatile char *pages) {
    CHECK(madvise((char *)pages, 2 * PAGE, MADV_DONTNEED) == 0);
    printf("%d %d\n", pages[0], pages[PAGE]);
}

int main(int count, char **arguments) {
    int file = open("model", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(write(file, "\7", 1) == 1 && ftruncate(file, 2 * PAGE) == 0);
    char *patched = map(NULL, 2, WRITABLE, file), *view = map(NULL, 2, PROT_READ, file), *reserved = map(NULL, 2, WRITABLE, -1);
    *map(patched + PAGE, 1, WRITABLE, -1) = *patched = 5, drop(patched);
    *map(view + PAGE, 1, WRITABLE, -1) = 5, drop(view);
    map(reserved, 1, WRITABLE, file), reserved[PAGE] = 5, drop(reserved);
    char *removed = map(NULL, 2, WRITABLE, file);
    CHECK(unlink("model") == 0 && close(file) == 0);
    removed[count > 1 ? 0 : PAGE] = 5, drop(removed);
}
