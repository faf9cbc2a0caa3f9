// What libc and libstdc++ keep for a whole process is changed after the team's threads have started.
#include "common.h"

#include <cfenv>
#include <clocale>
#include <ctime>
#include <iomanip>
#include <iostream>
#include <sstream>
#include <sys/stat.h>
#include <thread>

template <class Work> static void in_last_thread(Work work) {
#pragma omp parallel
    if (omp_get_thread_num() == omp_get_num_threads() - 1) work();
}

static void show() {
    char folder[4096];
    mode_t mask = umask(0);
    umask(mask);
    time_t epoch = 0;
    tm parts;
    const char *shot = getenv("SHOT");
    printf("in %s, mask %o, shot %s, hour %d, locale %s\n", strrchr(getcwd(folder, sizeof folder), '/'), mask,
           shot ? shot : "none", localtime_r(&epoch, &parts)->tm_hour, setlocale(LC_ALL, nullptr));
    std::cout << std::setw(20) << 1 / 3.0 << std::endl;
}

static void change(int shot) {
    std::string name = std::to_string(shot);
    mkdir(name.c_str(), 0777);
    CHECK(chdir(name.c_str()) == 0);
    umask(shot);
    setenv("SHOT", name.c_str(), 1);
    setenv("TZ", ("ZONE" + name).c_str(), 1);
    tzset();
    setlocale(LC_ALL, shot % 2 ? "C.UTF-8" : "C");
    std::cout << std::setprecision(9 + shot) << std::setfill(char('0' + shot));
}

static void redirect() {
    std::ostringstream caught;
    std::streambuf *first = std::cout.rdbuf(caught.rdbuf());
    in_last_thread([] { std::cout << "caught"; });
    std::cout.rdbuf(nullptr);
    in_last_thread([] { std::cout << "dropped"; });
    std::cout.rdbuf(first);
    in_last_thread([&] { std::cout << '[' << caught.str() << "]\n"; });
}

static void seed_again() {
#pragma omp parallel
    for (int i = 0; i < 1000; i++) rand();
    srand(5);
    in_last_thread([] { printf("after srand: %d\n", rand()); });
}

static void flush_all() {
    FILE *file;
    in_last_thread([&] { fputs("buffered", file = fopen("file", "w")); });
    fflush(nullptr);
    struct stat status;
    CHECK(stat("file", &status) == 0);
    printf("flushed %ld bytes\n", status.st_size);
}

int main() {
    in_last_thread([] {});
    change(1);
    in_last_thread(show);
    in_last_thread([] { change(2); });
    show();
    change(3);
    in_last_thread(show);
    redirect();
    seed_again();
    flush_all();
    fesetround(FE_UPWARD);
    std::thread([] { printf("rounded up: %.1f\n", 0.25); }).join();
}
