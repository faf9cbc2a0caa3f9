// main changes the format of std::cout, and tells a thread by a release store.
#include <atomic>
#include <cstdio>
#include <iostream>
#include <thread>

static std::atomic<int> stage;

int main() {
    std::thread thread([] {
        stage = 1;
        while (stage != 2) {}
        std::printf("%s the precision is %ld\n", std::cout.precision() == 12 ? "RIGHT" : "WRONG", std::cout.precision());
        stage = 3;
    });
    while (stage != 1) {}
    std::cout.precision(12);
    stage.store(2, std::memory_order_release);
    while (stage != 3) {}
    thread.join();
}
