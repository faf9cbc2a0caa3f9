// A constructor fills its object, holding no lock of the program's, and lists it under a plain mutex. A second thread
// finds it there and reads it, while the constructor goes on with other work. The object is a local static, is made
// within std::call_once, or is made directly.
#include <cstdio>
#include <cstring>
#include <mutex>
#include <thread>
#include <unistd.h>
struct Service;
static std::mutex registry;
static Service *listed;
struct Service {
    long settings[2048];
    Service() {
        for (long &setting : settings) setting = 42;
        {
            std::lock_guard<std::mutex> guard(registry);
            listed = this;
        }
        sleep(2);
    }
};
static void make(const char *way) {
    static std::once_flag once;
    if (!strcmp(way, "static")) static Service service;
    else if (!strcmp(way, "once")) std::call_once(once, [] { new Service; });
    else new Service;
}
static void watch() {
    for (;; usleep(10000)) {
        std::lock_guard<std::mutex> guard(registry);
        if (listed) return (void)printf("%ld\n", listed->settings[1000]);
    }
}
int main(int, char **argv) {
    std::thread watcher(watch), maker(make, argv[1]);
    watcher.join(), maker.join();
}
