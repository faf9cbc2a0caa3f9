/* A table has a counter in its first page, mapped by itself, and records behind that, in a mapping of the whole file that grows.
   No byte is used through both. With an argument it unmaps and maps where it would call mremap. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    int file = open("table", O_RDWR | O_CREAT | O_TRUNC, 0600), access = PROT_READ | PROT_WRITE;
    size_t size = 8192;
    if (ftruncate(file, size)) return 3;
    char *all = mmap(NULL, size, access, MAP_SHARED, file, 0);
    long *used = mmap(NULL, 4096, access, MAP_SHARED, file, 0), stored, sum = 0;
    for (; *used < 100000; all[4096 + (*used)++] = 1) {
        if (4096 + *used < size) continue;
        if (ftruncate(file, 2 * size)) return 3;
        all = count == 1 ? mremap(all, size, 2 * size, MREMAP_MAYMOVE) : (munmap(all, size), mmap(NULL, 2 * size, access, MAP_SHARED, file, 0));
        size *= 2;
    }
    munmap(used, 4096), munmap(all, size);
    if (pread(file, &stored, sizeof stored, 0) != sizeof stored) return 3;
    for (char byte; pread(file, &byte, 1, 4096 + sum) == 1 && byte;) sum++;
    printf("%ld %ld\n", stored, sum);
}
