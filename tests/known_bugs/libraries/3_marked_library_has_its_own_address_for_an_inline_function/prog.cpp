#include "stencil.h"
#include <cstdio>

int main() { puts(is_default(stencil) ? "RIGHT one address" : "WRONG two addresses"); }
