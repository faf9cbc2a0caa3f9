// Each thread fills a list of its own, whose nodes come from libstdc++'s allocator for threads.
#include <cstdio>
#include <ext/mt_allocator.h>
#include <list>
#include <numeric>
#include <thread>
#include <vector>
static std::list<int, ALLOCATOR<int>> lists[4];
int main() {
    lists[0].push_back(0);
    std::vector<std::thread> threads;
    for (int i = 0; i < 4; i++) threads.emplace_back([i] { for (int k = 0; k < 3000; k++) lists[i].push_back(i); });
    for (auto &thread : threads) thread.join();
    long sum = 0;
    for (auto &list : lists) sum = std::accumulate(list.begin(), std::next(list.begin(), 3000), sum);
    std::printf("%s the sum is %ld of 18000\n", sum == 18000 ? "RIGHT" : "WRONG", sum);
}
