/* OpenMP that is not served. With -DLLVM, it stands for what that compiler makes of a region. */
#ifdef LLVM
void __kmpc_fork_call(void) __attribute__((weak));
#endif

int main(void) {
    int status = 1;
#ifdef LLVM
    __kmpc_fork_call();
#else
#pragma omp target map(status)
    status = 0;
#endif
    return status;
}
