/* Generated code that doubles its argument. */
#include <assert.h>
#include <string.h>
#include <sys/mman.h>

typedef long Doubler(long);

static Doubler *generate(void) {
    static const unsigned char code[] = {0x48, 0x8d, 0x04, 0x3f, 0xc3}; /* lea rax, [rdi + rdi]; ret */
    void *page = mmap(NULL, sizeof code, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(page != MAP_FAILED);
    memcpy(page, code, sizeof code);
    assert(mprotect(page, sizeof code, PROT_READ | PROT_EXEC) == 0);
    return page;
}
