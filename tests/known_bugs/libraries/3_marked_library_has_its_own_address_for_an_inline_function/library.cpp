#include "stencil.h"
#include <atomic>

bool is_default(int (*chosen)(int)) { return chosen == stencil; }

#ifndef CONTROL
int progress(std::atomic<int> &steps) { return steps; }
#endif
