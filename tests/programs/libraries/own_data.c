/* Built as a library too, which it then loads. With an argument, its team copies thread 0's thread-local array. */
#include <dlfcn.h>
#include <stdio.h>

static int numbers[100] = {[50] = 1};
#pragma omp threadprivate(numbers)

int add_up(int copies) {
    int sum = 0;
    numbers[50] = 7;
    if (copies) {
#pragma omp parallel copyin(numbers) num_threads(4)
        numbers[0]++;
    }
#pragma omp parallel reduction(+ : sum) num_threads(4)
    sum += numbers[50];
    return sum;
}

int main(int count, char **arguments) {
    int (*loaded)(int) = (int (*)(int))dlsym(dlopen("./libown_data.so", RTLD_NOW), "add_up");
    return (void)arguments, printf("%d\n", loaded(count > 1)) < 0;
}
