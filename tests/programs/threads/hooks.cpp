// The handlers and the memory resource that main gives C++'s library hold for a thread too.
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <locale>
#include <memory_resource>
#include <new>
#include <thread>

static std::pmr::synchronized_pool_resource pool;

int main() {
    std::set_terminate([] { std::puts("terminated"), std::exit(0); });
    std::set_new_handler([] { std::abort(); });
    std::pmr::set_default_resource(&pool);
    std::locale::global(std::locale(std::locale(), new std::numpunct<char>));
    std::thread([] {
        std::printf("%d %d\n", std::get_new_handler() != nullptr, std::pmr::get_default_resource() == &pool);
        throw 1;
    }).join();
}
