// As a just-in-time compiler does, it maps memory for writing, makes that executable, and later rewrites it. All threads run the code.
#include <assert.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

int main(void) {
    unsigned char *pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    unsigned char *code = pages + 4094;  // Its first instruction lies on both pages.
    for (int round = 1; round <= 4; round++) {
        int sum = 0;
        assert(mprotect(pages, 8192, PROT_READ | PROT_WRITE) == 0);
        memcpy(code, (unsigned char[]){0xB8, round, 0, 0, 0, 0xC3}, 6);  // mov eax, round; ret
        assert(mprotect(pages, 8192, PROT_READ | PROT_EXEC) == 0);
        assert(((int (*)(void))code)() == round);
        fprintf(stderr, "round %d\n", round);
#pragma omp parallel num_threads(3) reduction(+ : sum)
        sum += round < 3 ? round : ((int (*)(void))code)();
        printf("%d\n", sum);
    }
}
