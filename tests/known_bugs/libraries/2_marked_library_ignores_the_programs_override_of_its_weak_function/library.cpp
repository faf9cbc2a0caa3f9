// A library with a default that programs may replace, and with atomics.
#include <memory>

__attribute__((weak)) int wavelet() { return 1; }

int source() { return wavelet(); }

#ifndef CONTROL
std::shared_ptr<int> copy(const std::shared_ptr<int> &model) { return model; }
#endif
