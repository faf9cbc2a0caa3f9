/* Each thread generates a function, calls it, enlarges its buffer, and calls it again. */
#include "common.h"

static void *generate(void *unused) {
    const unsigned char return_one[] = {0xb8, 1, 0, 0, 0, 0xc3};
    void *code = mmap(0, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(code, return_one, sizeof return_one);
    NEED(((int (*)(void))code)() == 1);
    if (!control) code = mremap(code, 8192, 64 << 20, MREMAP_MAYMOVE);
    return (void *)(code == MAP_FAILED ? -(long)errno : ((int (*)(void))code)());
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    pthread_t one = spawn(generate, 0), other = spawn(generate, 0);
    long sum = join(one) + join(other);
    ANSWER(sum == 2, "the sum is %ld", sum);
}
