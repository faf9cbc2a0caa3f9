// Threads take shots by an atomic counter, and each returns an image of its own through a future.
#include "kirchhoff.h"
#include <atomic>
#include <future>
#include <vector>

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    long shots = atol(argv[1]), width = atol(argv[2]);
    std::atomic<long> next{0};
    auto work = [&] {
        std::vector<int32_t> gather(GATHER), part(APERTURE * DEPTH), image(width * DEPTH);
        for (long shot; (shot = next++) < shots;) {
            record(gather.data(), shot);
            migrate(gather.data(), part.data());
            for (size_t i = 0; i < part.size(); i++) image[first_column(shot, width) * DEPTH + i] += part[i];
        }
        return image;
    };
    std::vector<std::future<std::vector<int32_t>>> images(atoi(argv[3]));
    for (auto &image : images) image = std::async(std::launch::async, work);
    std::vector<int32_t> sum(width * DEPTH);
    for (auto &future : images) {
        auto image = future.get();
        for (size_t i = 0; i < sum.size(); i++) sum[i] += image[i];
    }
    print_digest(sum.data(), width);
}
