// A plugin in C++, for a program that has none of its own.
#include <fstream>
#include <iostream>
#include <mutex>
#include <vector>

static std::mutex mutex;
static std::vector<long> counts;

extern "C" void *work(void *) {
    static std::ofstream log("/dev/null");
    for (int i = 0; i < 50; i++) {
        std::lock_guard<std::mutex> guard(mutex);
        counts.push_back(counts.size());
        log << i << std::endl;
    }
    std::lock_guard<std::mutex> guard(mutex);
    std::cout << 1.0 / 3 << std::endl;
    return nullptr;
}

extern "C" long begin_or_end() { return std::cout.precision(3), counts.size(); }
