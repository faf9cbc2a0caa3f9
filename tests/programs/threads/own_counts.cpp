// A thread catches an exception and copies a new shared_ptr within a section, and dies there. Both have atomic counts.
#include <csignal>
#include <cstdio>
#include <memory>
#include <mutex>
#include <pthread.h>
#include <stdexcept>

extern "C" void lockclock_handles_deaths() __attribute__((weak));

std::mutex mutex;
std::shared_ptr<int> first, second;

void *fill(void *) {
    std::lock_guard<std::mutex> guard(mutex);
    try {
        throw std::runtime_error("no such shot");
    } catch (std::exception &) {
        second = first = std::make_shared<int>(7);
    }
    raise(SIGKILL);
    return nullptr;
}

int main() {
    lockclock_handles_deaths();
    pthread_t thread;
    pthread_create(&thread, nullptr, fill, nullptr);
    pthread_join(thread, nullptr);
    std::lock_guard<std::mutex> guard(mutex);
    printf("%ld\n", first.use_count() + second.use_count());
}
