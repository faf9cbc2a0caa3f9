// `main` sets the precision of std::cout, and tells that by an atomic flag to a thread that is already polling.
#include <atomic>
#include <iostream>
#include <thread>

int main() {
    std::atomic<int> turn{0};
    std::thread printer([&] {
        for (int digits = 1; digits < 14; digits++) {
            while (turn != digits) {}
            std::cout << 1500.123456789 << std::endl;
            turn = 0;
        }
    });
    for (int digits = 1; digits < 14; digits++) {
        std::cout.precision(digits);
        turn = digits;
        while (turn) std::this_thread::yield();
    }
    printer.join();
}
