// Manipulators keep their state in a stream's words, whose list grows as they are used.
#include <iostream>
#include <thread>

static const char NOTE[] = "note";

static void print(int first, int last) {
    auto text = static_cast<const char *>(std::cout.pword(first));
    std::cout << std::cout.iword(first) << ' ' << (text ? text : "none") << ' ' << std::cout.iword(last) << std::endl;
}

int main() {
    int first = std::ios::xalloc(), last = first;
    std::cout.iword(first) = 1, std::cout.pword(first) = const_cast<char *>(NOTE);
    std::thread(print, first, last).join();
    for (int round = 0; round < 2; round++) {
        for (int more = 0; more < 10; more++) last = std::ios::xalloc();
        std::thread([=] { std::cout.iword(last) = last - first, std::cout.iword(first)++; }).join();
        print(first, last), std::thread(print, first, last).join();
    }
    std::thread([] { std::cout.copyfmt(std::clog); }).join();
    print(first, last);
}
