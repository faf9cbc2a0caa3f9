// Tasks of std::async rewrite 8 MB of their own, and count each pass by an atomic. All first need a table, whose first two makers throw.
#include <atomic>
#include <cstdio>
#include <future>
#include <numeric>
#include <vector>

enum { TASKS = 4, PASSES = 8, WORDS = 1 << 20 };
static std::atomic<int> begun, passes;
static std::once_flag once;
static int attempts, table[5000];

static void make_table() {
    while (begun < TASKS) std::this_thread::yield();
    if (++attempts < 3) throw attempts;
    std::iota(std::begin(table), std::end(table), 0);
}

static unsigned long work() {
    begun++;
    for (bool has_table = false; !has_table;) try {
            std::call_once(once, make_table);
            has_table = true;
        } catch (int) {
        }
    std::vector<unsigned long> field(WORDS);
    for (int pass = 0; pass < PASSES; pass++, passes++)
        for (long i = 0; i < WORDS; i++) field[i] = (field[i] + table[i % 5000] + i) * 0x9e3779b97f4a7c15;
    return std::accumulate(field.begin(), field.end(), 0ul);
}

int main() {
    std::future<unsigned long> sums[TASKS];
    for (auto &sum : sums) sum = std::async(std::launch::async, work);
    for (auto &sum : sums) printf("%lx\n", sum.get());
    printf("%d attempts, %d passes\n", attempts, passes.load());
}
