// The library that host.c loads. Its static's first initialisation throws, and its second succeeds.
#include <stdexcept>
#include <string>

static std::string compose() {
    static int attempts;
    if (++attempts == 1) throw std::runtime_error("not yet");
    return "hello from attempt " + std::to_string(attempts);
}

extern "C" const char *greet() {
    for (;;) {
        try {
            static const std::string greeting = compose();
            return greeting.c_str();
        } catch (const std::runtime_error &) {
        }
    }
}
