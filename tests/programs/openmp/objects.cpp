// The constructs with C++'s objects: constructors of private copies, iterators, declared reductions, exceptions.
#include <omp.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

#pragma omp declare reduction(append : std::vector<int> : omp_out.insert(omp_out.end(), omp_in.begin(), omp_in.end()))

// A short string points into itself, and a long one into the heap.
extern std::string brief, lengthy;
#pragma omp threadprivate(brief, lengthy)
std::string brief, lengthy;

static void loops() {
    std::vector<long> squares(1000);
    std::iota(squares.begin(), squares.end(), 0);
    std::vector<int> sevens;
    std::string last;
#pragma omp parallel
    {
#pragma omp for schedule(guided)
        for (long &number : squares) number *= number;
#pragma omp for schedule(dynamic, 8) reduction(append : sevens) lastprivate(last)
        for (auto at = squares.begin(); at < squares.end(); ++at) {
            if (*at % 7 == 0) sevens.push_back(at - squares.begin());
            last = std::to_string(*at);
        }
#pragma omp for ordered schedule(static, 1) collapse(2)
        for (int i = 0; i < 3; i++)
            for (int j = 0; j < 3; j++) {
#pragma omp ordered
                last += " " + std::to_string(squares[3 * i + j]);
            }
    }
    std::sort(sevens.begin(), sevens.end());
    std::cout << sevens.size() << ' ' << sevens.back() << ' ' << last << '\n';
}

static void copies() {
    std::map<int, std::string> words;
    std::vector<std::string> seed{"first"};
    omp_lock_t lock;
    omp_init_lock(&lock);
    brief = "short", lengthy = std::string(40, 'x');
#pragma omp parallel firstprivate(seed) copyin(brief, lengthy)
    {
        int me = omp_get_thread_num();
        std::string chosen;
#pragma omp single copyprivate(chosen)
        chosen = "a string too long to lie within its object";
        try {
            throw std::runtime_error(seed[0] += brief + lengthy.substr(me) + chosen);
        } catch (const std::exception &error) {
#pragma omp critical
            words[me] = error.what();
        }
#pragma omp barrier
#pragma omp sections
        {
#pragma omp task firstprivate(seed)
            words[0] += seed[0].substr(0, 5);
#pragma omp section
            {
                omp_set_lock(&lock);
                words[1] += " and more";
                omp_unset_lock(&lock);
            }
        }
    }
    for (auto &[thread, text] : words) std::cout << thread << ' ' << text << '\n';
}

static void nested() {
    std::vector<std::vector<int>> rows(2);
    omp_set_max_active_levels(2);
#pragma omp parallel for num_threads(2)
    for (int row = 0; row < 2; row++) {
        std::vector<int> cells(3);
#pragma omp parallel for num_threads(3)
        for (int cell = 0; cell < 3; cell++) cells[cell] = 10 * omp_get_ancestor_thread_num(1) + omp_get_thread_num();
        rows[row] = cells;
    }
    std::cout << rows[0][1] << ' ' << rows[1][2] << '\n';
}

int main() {
    loops();
    copies();
    nested();
}
