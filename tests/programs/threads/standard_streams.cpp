// C++'s standard streams are the whole program's, and are flushed as it ends. The input has the numbers to 1000.
#include "stories.h"
#include <fstream>
#include <iomanip>
#include <iostream>
#include <locale>
#include <thread>

struct Units : std::locale::facet { static inline std::locale::id id; };
struct Axes : std::locale::facet { static inline std::locale::id id; };

template <typename Work> static void apart(Work work) { std::thread(work).join(); }

int main(int argc, char **argv) {
    begin(argc, argv);
    dup2(open("errors", O_WRONLY | O_CREAT, 0644), STDERR_FILENO);
    if (is("to-a-file")) {
        std::cout.rdbuf((new std::ofstream("results"))->rdbuf());
        std::cout << "result 42\n";
    } else if (is("unsynced")) {
        std::ios::sync_with_stdio(false);
        std::wcout << L"result 42\n";
        std::clog << "finished\n";
    } else if (is("unsynced-thread")) {
        apart([] { std::ios::sync_with_stdio(false), std::clog << "finished\n"; });
        std::cout << "joined\n";
    } else if (is("unsynced-running")) {
        std::ios::sync_with_stdio(false);
        std::thread([] { await_cue("printed"), exit(0); }).detach();
        std::cout << "result 42\n";
        cue("printed");
        compute();
    } else if (is("unsynced-buffer")) {
        std::ios::sync_with_stdio(false);
        std::ostream output(std::cout.rdbuf());
        std::cerr.rdbuf(std::cout.rdbuf());
        apart([&] { output << "result 42\n", std::cerr << "finished\n"; });
    } else if (is("wide")) {
        std::wcout << std::setprecision(12) << std::setfill(L'*') << std::setw(20);
        apart([] { std::wcout << 3.14159265358979 << std::endl; });
    } else if (is("exceptions")) {
        std::cin.exceptions(std::ios::failbit);
        apart([] {
            try {
                for (int i = 0, value; i < 1001; i++) std::cin >> value;
            } catch (const std::exception &) {
                std::cout << "the input is too short\n";
            }
        });
    } else if (is("unget")) {
        std::cin.get();
        apart([] { std::cin.unget(); });
        std::cout << std::cin.get() << "\n";
    } else if (is("indices")) {
        std::locale locale(std::locale::classic(), new Units);
        int first = std::ios::xalloc(), second = 0;
        apart([&] { locale = std::locale(locale, new Axes), second = std::ios::xalloc(); });
        std::cout << std::has_facet<Units>(locale) << std::has_facet<Axes>(locale) << (first != second) << "\n";
    } else {
        CHECK(!"a story");
    }
}
