// Far more threads come and go than libstdc++'s allocator for threads has lists. Four run at a time.
#include <cstdio>
#include <ext/mt_allocator.h>
#include <list>
#include <thread>
#include <vector>

using Allocator = __gnu_cxx::__mt_alloc<int>;
enum { THREADS = 4, ROUNDS = 5 };
static std::list<int, Allocator> lists[ROUNDS][THREADS];

int main() {
    __gnu_cxx::__mt_alloc<std::_List_node<int>> allocator;
    auto options = allocator._M_get_options();
    options._M_max_threads = 8;
    allocator._M_set_options(options);
    lists[0][0].push_back(0);
    for (auto &round : lists) {
        std::vector<std::thread> threads;
        for (auto &list : round) threads.emplace_back([&] { list.resize(12, &list - lists[0]), list.resize(8); });
        for (auto &thread : threads) thread.join();
    }
    for (auto &round : lists)
        for (auto &list : round) {
            long sum = 0;
            for (int value : list) sum += value;
            std::printf("%ld\n", sum);
        }
}
