// Probes an address, and turns the fault into an exception.
#include <csignal>
#include <cstdio>

#ifdef APART
__attribute__((noipa))
#endif
static int load(volatile int *address) { return *address; }

int main(int argc, char **) {
    struct sigaction action = {};
    action.sa_handler = [](int) { throw 5; };
    sigaction(SIGSEGV, &action, nullptr);
    try {
        load(reinterpret_cast<int *>(8L * argc));
        std::puts("WRONG there was no fault");
    } catch (int) {
        std::puts("RIGHT caught");
    }
}
