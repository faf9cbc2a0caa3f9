// An object that is made in its caller's frame may have given its address away.
#include "spy.h"

void *given;

struct Made {
    volatile int flag;
    Made() { given = this; }
    Made(const Made &) = delete;
};

__attribute__((noinline)) Made make() { return Made(); }

int main() {
    Made made = make();
    calls(), made.flag = 1, CHECK(calls() == 1);
}
