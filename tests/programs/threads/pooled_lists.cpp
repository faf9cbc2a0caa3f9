// Each thread fills a list of its own from libstdc++'s allocator for threads, and then empties its neighbour's.
#include <cstdio>
#include <ext/mt_allocator.h>
#include <list>
#include <thread>
#include <vector>

enum { THREADS = 4 };
static std::list<int, __gnu_cxx::__mt_alloc<int>> lists[THREADS];

template <class Work> static void team(Work work) {
    std::vector<std::thread> threads;
    for (int i = 0; i < THREADS; i++) threads.emplace_back(work, i);
    for (auto &thread : threads) thread.join();
}

int main() {
    lists[0].push_back(0);
    for (int round = 0; round < 2; round++) {
        team([](int i) { lists[i].insert(lists[i].end(), 1000, i); });
        long sum = 0;
        for (auto &list : lists)
            for (int value : list) sum += value;
        std::printf("%ld\n", sum);
        team([](int i) { lists[(i + 1) % THREADS].clear(); });
    }
}
