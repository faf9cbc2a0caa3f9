#include <omp.h>
#include <unistd.h>

static _Atomic int ready;

int main(void) {
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 0) {
#pragma omp task
        while (!ready) usleep(1000);
#pragma omp task
        ready = 1;
    } else if (omp_get_thread_num() == 2 && !CONTROL) {
        while (!ready) usleep(1000);
    }
}
