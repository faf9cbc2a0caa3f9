// Within a section, a rank writes a value, and its `std::call_once` throws. Another rank's call then runs, and reads the value.
#include <cstdio>
#include <mutex>
#include <sys/stat.h>
#include <unistd.h>

extern "C" int lockclock_rank(), lockclock_barrier();
extern "C" void *lockclock_region(const char *, size_t);

struct All {
    std::mutex mutex;
    std::once_flag once;
    char apart[8192];
    volatile int value;
};

static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000);
}

int main() {
    auto all = static_cast<All *>(lockclock_region("all", sizeof(All)));
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        std::lock_guard<std::mutex> guard(all->mutex);
        all->value = 42;
        try {
            std::call_once(all->once, [] { throw 1; });
        } catch (int) {}
        mkdir("thrown", 0700), await("retried");
    } else {
        await("thrown");
        std::call_once(all->once, [] {});
        mkdir("retried", 0700);
        printf("%d\n", all->value);
    }
}
