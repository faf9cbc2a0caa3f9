#include <cstdio>

int source();
int wavelet() { return 7; }

int main() { printf("%s the library has used wavelet %d\n", source() == 7 ? "RIGHT" : "WRONG", source()); }
