/* Unmaps a large range, allocates as much, and maps over the range or over the block. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
    size_t bytes = 64 << 20;
    int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS;
    char *range = mmap(NULL, bytes, access, flags, -1, 0);
    munmap(range, bytes);
    char *volatile block = aligned_alloc(4096, bytes + 8192);
    block[0] = block[bytes / 2] = 1;
    char *place = strcmp(argv[1], "range") ? block : range;
    if (mmap(place, bytes, access, flags | MAP_FIXED, -1, 0) != place) return 1;
    printf("%d\n", block[bytes / 2]);
}
