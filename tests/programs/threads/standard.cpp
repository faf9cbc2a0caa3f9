// The C++ library's threads, locks and containers.
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <iomanip>
#include <iostream>
#include <map>
#include <mutex>
#include <numeric>
#include <shared_mutex>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

struct Announced {
    std::string name;
    explicit Announced(std::string name) : name(std::move(name)) { std::cout << "made " << this->name << '\n'; }
    ~Announced() { std::cout << "destroyed " << name << std::endl; }
};

static Announced global("a global with a name too long to be stored inline");

static const Announced &on_first_use() {
    static Announced local("a local static");
    return local;
}

class Pool {
    std::mutex mutex;
    std::condition_variable changed;
    std::deque<std::function<void()>> tasks;
    std::vector<std::thread> threads;
    bool closing = false;

    void serve() {
        for (;;) {
            std::unique_lock guard(mutex);
            while (!closing && tasks.empty()) changed.wait_for(guard, std::chrono::milliseconds(50));
            if (tasks.empty()) return;
            auto task = std::move(tasks.front());
            tasks.pop_front();
            guard.unlock();
            task();
        }
    }

  public:
    explicit Pool(int size) {
        while (size--) threads.emplace_back(&Pool::serve, this);
    }

    void add(std::function<void()> task) {
        std::lock_guard guard(mutex);
        tasks.push_back(std::move(task));
        changed.notify_one();
    }

    ~Pool() {
        std::unique_lock{mutex}, closing = true;
        changed.notify_all();
        for (auto &thread : threads) thread.join();
    }
};

int main() {
    std::map<std::string, std::vector<int>> groups;
    std::shared_mutex groups_mutex;
    std::once_flag once;
    int attempts = 0;
    {
        Pool pool(6);
        for (int i = 0; i < 200; i++) {
            pool.add([&, i, padding = std::string(40, '.')] {
                try {
                    std::call_once(once, [&] {
                        if (++attempts < 3) throw std::runtime_error("not yet");
                    });
                } catch (const std::runtime_error &) {
                }
                std::ostringstream name;
                name << on_first_use().name << padding << i % 7;
                std::unique_lock{groups_mutex}, groups[name.str()].push_back(i);
                std::shared_lock guard(groups_mutex);
                if (groups.at(name.str()).empty()) std::abort();
            });
        }
    }
    for (auto &[name, members] : groups)
        std::cout << name << ' ' << std::accumulate(members.begin(), members.end(), 0) << '\n';
    std::cout << "attempts " << attempts << std::fixed << std::setprecision(2) << '\n';

    std::thread([] {
        thread_local Announced own("a thread's own");
        std::cout << 1.0 / 3 << ' ' << std::thread::hardware_concurrency() << '\n';
    }).join();
}
