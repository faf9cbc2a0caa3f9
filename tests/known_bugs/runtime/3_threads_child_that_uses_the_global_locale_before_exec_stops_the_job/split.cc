#include <locale>
#include <sstream>
#include <sys/wait.h>
#include <thread>
#include <unistd.h>

int main() {
#ifndef CONTROL
    std::locale::global(std::locale("C.utf8"));
#endif
    std::thread([] {
        pid_t child = fork();
        if (!child) {
            std::string name, argument;
            std::istringstream("echo done") >> name >> argument;
            execlp(name.c_str(), name.c_str(), argument.c_str(), nullptr);
            _exit(1);
        }
        waitpid(child, nullptr, 0);
    }).join();
}
