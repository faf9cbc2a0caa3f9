// C++ programs in which the thread that reads never has to wait, or never names a plain condition variable.
// The argument names one part. It prints how many cells were found out of date.
#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <future>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <thread>
#include <vector>

constexpr int TEAM = 3, ROUNDS = 20, CELLS = 1000;
using Cells = std::vector<int>;

// Lets the others finish. A sleep would show this thread what they have written.
void compute(int milliseconds) {
    auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(milliseconds);
    for (volatile long turns = 0; std::chrono::steady_clock::now() < end;) turns = turns + 1;
}

void fill(Cells &cells, int part) { std::fill_n(cells.begin() + part * CELLS, CELLS, 1); }
long unfilled(const Cells &cells) { return std::count(cells.begin(), cells.end(), 0); }

std::atomic<long> stale;

void last_owner() {
    struct Form {
        Cells cells = Cells(TEAM * CELLS);
        ~Form() { stale += unfilled(cells); }
    };
    for (int round = 0; round < ROUNDS; round++) {
        auto form = std::make_shared<Form>();
        std::vector<std::jthread> team;
        for (int i = 0; i < TEAM; i++)
            team.emplace_back([form, i]() mutable {
                fill(form->cells, i);
                form.reset();
            });
        compute(5 * round);
        form.reset();
    }
}

void ready_futures() {
    for (int round = 0; round < ROUNDS; round++) {
        Cells cells(TEAM * CELLS);
        std::vector<std::promise<void>> promises(TEAM);
        std::vector<std::future<void>> futures;
        for (auto &promise : promises) futures.push_back(promise.get_future());
        std::vector<std::jthread> team;
        for (int i = 0; i < TEAM; i++)
            team.emplace_back([&, i] {
                fill(cells, i);
                promises[i].set_value();
            });
        compute(5 * round);
        for (auto &future : futures) future.wait();
        stale += unfilled(cells);
    }
}

// Each item is filled outside the lock, and the signal follows the section.
template <class Mutex> void any_lock() {
    Mutex mutex;
    std::condition_variable_any has_items;
    std::deque<Cells> items;
    std::jthread consumer([&] {
        for (int round = 0; round < 5 * ROUNDS; round++) {
            std::unique_lock lock(mutex);
            has_items.wait(lock, [&] { return !items.empty(); });
            stale += unfilled(items.front());
            items.pop_front();
        }
    });
    std::jthread producer([&] {
        // As with a plain variable, nothing is promised for what passes before the first wait or signal.
        mutex.lock();
        mutex.unlock();
        has_items.notify_one();
        for (int round = 0; round < 5 * ROUNDS; round++) {
            Cells cells(CELLS, 1);
            {
                std::lock_guard lock(mutex);
                items.push_back(std::move(cells));
            }
            has_items.notify_one();
        }
    });
}

int main(int, char **arguments) {
    std::map<std::string, void (*)()>{
        {"last-owner", last_owner}, {"ready-futures", ready_futures},
        {"any-mutex", any_lock<std::recursive_mutex>}, {"any-shared-mutex", any_lock<std::shared_mutex>},
    }.at(arguments[1])();
    std::cout << stale << '\n';
}
