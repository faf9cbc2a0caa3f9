// A thread is killed in a section in which it has logged an entry of a local static. In the control it does so before it locks.
#include <csignal>
#include <cstdio>
#include <cstring>
#include <mutex>
#include <vector>

extern "C" void lockclock_handles_deaths() __attribute__((weak));

static std::mutex mutex;
static bool control;
long balance;

static int look() {
    static const std::vector<int> weights(100, 3);
    return dprintf(2, "weight %d\n", weights[1]);
}

static void *work(void *) {
    if (control) look();
    std::lock_guard<std::mutex> guard(mutex);
    balance += control ? 1 : look();
    raise(SIGKILL);
    return nullptr;
}

int main(int, char **argv) {
    control = !strcmp(argv[1], "control");
    lockclock_handles_deaths();
    pthread_t thread;
    pthread_create(&thread, nullptr, work, nullptr);
    pthread_join(thread, nullptr);
    std::lock_guard<std::mutex> guard(mutex);
    printf("%s the balance is %ld\n", balance ? "WRONG" : "RIGHT", balance);
}
