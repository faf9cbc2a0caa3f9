/* A library in plain C, whose functions have the names of POSIX's. */
static int calls;

void read(void) { calls += 1; }
void close(void) { calls += 1000; }
void kill(void) { calls += 1000000; }
double write(double value) { return value / 2; }
void (*closer)(void) = close;
void finish(void) { close(), closer(); }
int count_calls(void) { return calls; }
