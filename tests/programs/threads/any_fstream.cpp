// C++'s file streams work from any thread. Their buffers are shared memory, and their descriptors another thread's.
#include <fstream>
#include <iostream>
#include <mutex>
#include <thread>
#include <vector>

template <class Body> void team(Body body) {
    std::vector<std::thread> threads;
    for (int number = 0; number < 6; number++) threads.emplace_back(body, number);
    for (auto &thread : threads) thread.join();
}

int main() {
    std::mutex mutex;
    std::fstream file("numbers", std::ios::in | std::ios::out | std::ios::trunc);
    team([&](int number) {
        for (int line = 0; line < 30; line++) {
            std::lock_guard<std::mutex> guard(mutex);
            file << 100 * number + line << ' ';
            if (line % 2) file << std::endl;
        }
    });
    file.seekg(0);
    long sum = 0;
    team([&](int) {
        for (long value;;) {
            std::lock_guard<std::mutex> guard(mutex);
            if (!(file >> value)) return;
            sum += value;
        }
    });
    std::cout << sum << std::endl;
}
