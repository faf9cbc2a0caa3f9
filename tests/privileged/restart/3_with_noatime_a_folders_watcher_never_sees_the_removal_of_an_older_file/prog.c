#include <unistd.h>

int main(void) { return unlink("busy"); }
