// main makes a named std::locale, and a thread uses that object. With "control", main uses it.
#include <cstdio>
#include <fstream>
#include <locale>
#include <string>
#include <thread>

int main(int count, char **arguments) {
    const std::string which = arguments[1];
    const std::locale utf8("C.UTF-8");
    std::ofstream("words") << "caf\xc3\xa9 cr\xc3\xa8me\n";
    auto work = [&] {
        if (which == "classify") std::printf("alpha %d\n", std::isalpha(L'\xe9', utf8));
        if (which == "upper") std::printf("upper %x\n", std::toupper(L'\xe9', utf8));
        if (which == "read") {
            std::wifstream in("words");
            in.imbue(utf8);
            for (std::wstring word; in >> word;) std::printf("%zu letters\n", word.size());
        }
        if (which == "write") {
            std::wofstream out("out");
            out.imbue(utf8);
            out << L"caf\xe9" << std::endl;
        }
    };
    if (count > 2) work();
    else std::thread(work).join();
}
