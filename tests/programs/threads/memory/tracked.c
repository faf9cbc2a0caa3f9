/* Has the library page_tracker.c count the pages that are written. */
#include <stdio.h>
#include <sys/mman.h>

extern volatile int dirty_pages;
void track(void *, long);

int main(void) {
    volatile char *pages = mmap(NULL, 8 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    track((void *)pages, 8 * 4096);
    for (int i = 0; i < 3; i++) pages[i * 4096] = 1;
    printf("%d\n", dirty_pages);
}
