// Both callbacks lie on the stack of the thread that is to stop, and `main` runs them.
#include <condition_variable>
#include <cstdio>
#include <latch>
#include <mutex>
#include <thread>

int main() {
    std::mutex mutex;
    std::condition_variable_any never;
    std::latch is_ready(1), has_run(1);
    std::jthread waiter([&](std::stop_token token) {
        int local = 0;
        std::stop_callback callback(token, [&] { local = 7, has_run.count_down(); });
        is_ready.count_down();
        std::unique_lock held(mutex);
        never.wait(held, token, [] { return false; });
        has_run.wait();
        std::printf("%d\n", local);
    });
    is_ready.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
}
