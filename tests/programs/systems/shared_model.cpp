// Threads copy a shared_ptr, and log their shots to main's file, until a file called `enough` exists.
#include <cstdio>
#include <memory>
#include <mutex>
#include <thread>
#include <unistd.h>
#include <vector>

int main() {
    auto model = std::make_shared<std::vector<float>>(1000, 2.f);
    FILE *log = fopen("log", "w");
    std::mutex lock;
    int done = 0;
    std::vector<std::thread> threads;
    for (int i = 0; i < 3; i++)
        threads.emplace_back([&] {
            for (int shot = 0; shot < 3; shot++) {
                do {
                    auto copy = model;
                    usleep(1000 * (*copy)[shot]);
                } while (shot > 0 && access("enough", F_OK));
                std::lock_guard guard(lock);
                fprintf(log, "%d done\n", ++done);
            }
        });
    for (auto &thread : threads) thread.join();
    printf("%d shots, %ld owner\n", done, model.use_count());
    return fclose(log);
}
