// C++'s locales are the whole program's, whichever thread has made them.
#include "common.h"
#include <fstream>
#include <iostream>
#include <locale>
#include <sstream>
#include <thread>
#include <vector>

struct Mark : std::numpunct<char> {
    char mark;
    Mark(char mark) : mark(mark) {}
    char do_decimal_point() const override { return mark; }
};

static pthread_barrier_t barrier;

template <class Work> static void apart(Work work) { std::thread(work).join(); }

static void show() {
    std::ostringstream text;
    text << 2.5;
    std::cout << text.str() << " " << 3.5 << " " << std::locale().name() << " " << setlocale(LC_CTYPE, nullptr) << std::endl;
}

static void use_named(const std::locale &named) {
    std::wofstream out("words");
    out.imbue(named);
    out << L"caf\xe9" << std::endl;
    std::wifstream in("words");
    in.imbue(named);
    std::wstring word;
    in >> word;
    std::ostringstream day;
    day.imbue(named);
    const std::tm time{};
    std::use_facet<std::time_put<char>>(named).put(day, day, ' ', &time, 'A');
    std::cout << word.size() << std::isalpha(L'\xe9', named) << int(std::toupper(L'\xe9', named)) << day.str() << std::endl;
}

int main(int count, char **arguments) {
    if (count > 1) {
        std::ios::sync_with_stdio(false);
        std::wcout.imbue(std::locale("C.UTF-8"));
        apart([] { std::wcout << L"h\xe9llo\n"; });
        return 0;
    }
    pthread_barrier_init(&barrier, nullptr, 2);
    std::locale::global(std::locale(std::locale(), new Mark(',')));
    std::thread follower([] {
        show();
        pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
        show();
        std::locale::global(std::locale("C.UTF-8"));
        setlocale(LC_ALL, "C");
    });
    pthread_barrier_wait(&barrier);
    std::locale::global(std::locale(std::locale(), new Mark(';')));
    std::cout.imbue(std::locale(std::locale(), new Mark(':')));
    pthread_barrier_wait(&barrier);
    follower.join();
    show(), use_named(std::locale()), apart([] { use_named(std::locale()); });

    // All of them are the first to format with it.
    std::locale::global(std::locale(std::locale(), new Mark('!')));
    std::vector<std::thread> team;
    for (int i = 0; i < TEAM; i++)
        team.emplace_back([] {
            for (int line = 0; line < 20000; line++) {
                std::ostringstream text;
                text << 2.5;
                CHECK(text.str() == "2!5");
            }
        });
    for (auto &thread : team) thread.join();

    // One thread destroys what others have made of the classic facets.
    for (int i = 0; i < 4; i++) {
        std::locale *made;
        apart([&] { made = new std::locale(std::locale::classic(), new Mark('?')); });
        delete made;
    }
    std::locale::global(std::locale::classic());
    std::cout.tie(&std::clog);
    apart([] { show(), std::cout << (std::cout.tie() == &std::clog) << std::endl; });
}
