// A library whose destructor function writes to one of its static objects. With PROGRAM, a program that uses it.
#ifdef PROGRAM
#include <sys/stat.h>

void record(int value);

int main() {
    mkdir("out", 0777);
    record(42);
}
#else
#include <fstream>

static std::ofstream report;
static int sum;

void record(int value) { report.open("out/report"), sum += value; }

__attribute__((destructor)) static void summarise() { report << "sum " << sum << std::endl; }
#endif
