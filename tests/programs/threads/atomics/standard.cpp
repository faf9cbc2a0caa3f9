// What C++20's library builds on atomics. The argument names one part.
#include <atomic>
#include <barrier>
#include <future>
#include <iostream>
#include <latch>
#include <map>
#include <memory>
#include <mutex>
#include <numeric>
#include <thread>
#include <vector>

constexpr int TEAM = 6, ROUNDS = 20;

template <class Body> void team(Body body) {
    std::vector<std::jthread> threads;
    for (int i = 0; i < TEAM; i++) threads.emplace_back(body, i);
}

// Whichever thread lets go last must see what all the others wrote, and destroy it just once.
std::atomic<int> destroyed, whole;
struct Form {
    std::vector<int> filled = std::vector<int>(TEAM);
    ~Form() {
        whole += std::accumulate(filled.begin(), filled.end(), 0) == TEAM;
        destroyed++;
    }
};

void shared_pointers() {
    std::vector<std::weak_ptr<Form>> watched;
    {
        std::vector<std::jthread> threads;
        std::vector<std::shared_ptr<Form>> forms(ROUNDS);
        for (auto &form : forms) watched.push_back(form = std::make_shared<Form>());
        for (int i = 0; i < TEAM; i++)
            threads.emplace_back([forms, i]() mutable {
                for (auto &form : forms) {
                    std::weak_ptr<Form>(form).lock()->filled[i] = 1;
                    form.reset();
                }
            });
    }
    for (auto &form : watched) std::cout << form.expired();
    std::cout << ' ' << destroyed << ' ' << whole << '\n';
}

void atomic_pointers() {
    auto old_style = std::make_shared<int>(0);
    std::atomic<std::shared_ptr<int>> new_style = old_style;
    team([&](int) {
        for (int round = 0; round < 3; round++) {
            auto seen = std::atomic_load(&old_style);
            while (!std::atomic_compare_exchange_weak(&old_style, &seen, std::make_shared<int>(*seen + 1))) {}
            for (seen = new_style; !new_style.compare_exchange_weak(seen, std::make_shared<int>(*seen + 2));) {}
        }
    });
    std::cout << *old_style << ' ' << *new_style.load() << '\n';
}

// The exception's count of references is changed within libstdc++ itself.
void promises() {
    std::promise<std::string> question;
    std::shared_future<std::string> asked = question.get_future();
    std::vector<std::promise<std::string>> promises(TEAM);
    std::vector<std::future<std::string>> answers;
    for (auto &promise : promises) answers.push_back(promise.get_future());
    std::jthread answering([&] {
        team([&](int i) {
            if (i % 2) return promises[i].set_value(asked.get() + std::to_string(i));
            promises[i].set_exception(std::make_exception_ptr(std::runtime_error(asked.get() + "fails")));
        });
    });
    std::cout << (answers[1].wait_for(std::chrono::milliseconds(5)) == std::future_status::timeout) << '\n';
    question.set_value("a text too long to lie within its string ");
    for (auto &answer : answers) {
        try {
            std::cout << answer.get() << '\n';
        } catch (const std::runtime_error &error) {
            std::cout << error.what() << '\n';
        }
    }
}

void latches_and_barriers() {
    std::vector<long> cells(TEAM), sums(TEAM);
    std::latch filled(TEAM);
    std::barrier step(TEAM);
    team([&](int i) {
        cells[i] = i + 1;
        filled.arrive_and_wait();
        for (int round = 0; round < ROUNDS; round++) {
            sums[i] = cells[i] + cells[(i + 1) % TEAM];
            step.arrive_and_wait();
            cells[i] = sums[i];
            step.arrive_and_wait();
        }
    });
    for (long cell : cells) std::cout << cell << '\n';
}

void waits() {
    std::atomic<long> turn = 0;
    std::string order;
    team([&](int i) {
        for (long mine = i; mine < TEAM * ROUNDS; mine += TEAM) {
            for (long now; (now = turn) != mine;) turn.wait(now);
            order += 'a' + i;
            turn++;
            turn.notify_all();
        }
    });
    std::cout << order << '\n';
}

void stop_tokens() {
    std::latch started(1);
    std::jthread worker([&](std::stop_token stop) {
        started.count_down();
        while (!stop.stop_requested()) std::this_thread::yield();
        std::cout << "stopped\n";
    });
    started.wait();
}

int main(int, char **arguments) {
    std::map<std::string, void (*)()>{
        {"shared-pointers", shared_pointers}, {"promises", promises}, {"latches", latches_and_barriers},
        {"waits", waits}, {"stop-tokens", stop_tokens}, {"atomic-pointers", atomic_pointers},
    }.at(arguments[1])();
}
