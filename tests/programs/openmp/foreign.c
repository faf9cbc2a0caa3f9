/* OpenMP that is not served. With -DLLVM, it calls a function of that runtime which no compiler does. */
#ifdef LLVM
int __kmpc_global_thread_num(void *) __attribute__((weak));
int __kmpc_barrier_master(void *, int) __attribute__((weak));
#endif

int main(void) {
    int status = 1;
#ifdef LLVM
    status = !__kmpc_barrier_master(0, __kmpc_global_thread_num(0));
#else
#pragma omp target map(status)
    status = 0;
#endif
    return status;
}
