// Planted: an atomic in an inner loop, whose result is used.
enum { TURNS = 200 };
static long next;

int main(void) {
    long sum = 0;
#pragma omp parallel for reduction(+ : sum)
    for (int i = 0; i < TURNS; i++) sum += __atomic_fetch_add(&next, 1, __ATOMIC_SEQ_CST);  // planted
    return sum != TURNS * (TURNS - 1) / 2;
}
