// C++'s reductions and relaxed atomics, beside code that throws.
#include <atomic>
#include <complex>
#include <cstdio>
#include <stdexcept>
#include <vector>

struct Survey {
    std::vector<double> image = std::vector<double>(900);
    std::atomic<long> traces{0};

    __attribute__((noinline)) void add(int shot) {
        for (size_t i = 0; i < image.size(); i++) {
#pragma omp atomic
            image[i] += shot * double(i % 7);
        }
        traces.fetch_add(1, std::memory_order_relaxed);
        if (shot % 5 == 0) throw std::runtime_error("a bad shot");
    }
};

template <class Number> Number sum_to(int end, Number &most) {
    Number sum = 0;
#pragma omp parallel for reduction(+ : sum) reduction(max : most)
    for (int i = 0; i < end; i++) sum += i, most = std::max<Number>(most, i);
    return sum;
}

int main() {
    Survey survey;
    long bad = 0, most = 0;
    float greatest = 0;
#pragma omp parallel for reduction(+ : bad)
    for (int shot = 0; shot < 60; shot++) try {
        survey.add(shot);
    } catch (const std::exception &) {
        bad++;
    }
    long sum = sum_to(100, most);
    float other = sum_to(50, greatest);
    std::printf("%ld %ld %g %ld %ld %g %g\n", bad, survey.traces.load(), survey.image[899], sum, most, other, greatest);
}
