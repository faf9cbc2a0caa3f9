// Tunes libstdc++'s parallel sort, and sorts.
#include <algorithm>
#include <cstdio>
#include <parallel/algorithm>
#include <parallel/settings.h>
#include <random>
#include <vector>

int main(int argc, char **) {
    std::mt19937 generator(1);
    std::vector<int> numbers(200000);
    for (int &number : numbers) number = generator() % 100000;
    std::vector<int> sorted = numbers;
    std::sort(sorted.begin(), sorted.end());

    __gnu_parallel::_Settings settings;
    if (argc == 1) settings.sort_mwms_oversampling = 3;
    __gnu_parallel::_Settings::set(settings);
    __gnu_parallel::sort(numbers.begin(), numbers.end(), __gnu_parallel::multiway_mergesort_sampling_tag());
    std::puts(numbers == sorted ? "RIGHT sorted" : "WRONG not sorted");
}
