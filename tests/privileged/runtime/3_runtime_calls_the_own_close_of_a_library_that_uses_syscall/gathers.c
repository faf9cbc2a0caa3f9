#include <sys/syscall.h>

long syscall(long, ...);
int gettid(void);

int finished;

int close(int gather) { return ++finished; }

long who(void) { return THREADS_ID; }
