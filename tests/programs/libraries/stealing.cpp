// Has TBB start a thread, however few cores there are.
#include <tbb/task_arena.h>
#include <unistd.h>

int main() {
    tbb::task_arena arena(2);
    arena.enqueue([] { _exit(0); });
    pause();
}
