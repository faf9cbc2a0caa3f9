// A program that is linked with an allocator. With -DLIBRARY it is that allocator, which starts as tcmalloc does.
#include "common.h"
#include <numeric>
#include <sys/mman.h>
#include <thread>
#include <vector>

#ifdef LIBRARY
static void *take(size_t bytes) {
    void *block = sbrk((bytes + 15) / 16 * 16);
    return block != (void *)-1 ? block : mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void *const first = take(1);

extern "C" void *__libc_malloc(size_t bytes);
extern "C" void *malloc(size_t bytes) { return __libc_malloc(bytes); }
void *operator new(size_t bytes) { return take(bytes); }
void operator delete(void *) noexcept {}
void operator delete(void *, size_t) noexcept {}
#else
int main() {
    std::vector<long> values(100);
    std::iota(values.begin(), values.end(), 0);
    std::thread([&] { printf("%ld\n", std::accumulate(values.begin(), values.end(), 0L)); }).join();
}
#endif
