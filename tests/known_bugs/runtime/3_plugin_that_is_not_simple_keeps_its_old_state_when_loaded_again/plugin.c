/* A legacy solver with saved state, which is loaded afresh for each shot. */
static long sum;
static __thread long calls;
long shot(long n) { calls++; for (long i = 1; i <= n; i++) sum += i; return calls ? sum : 0; }
