extern void (*registered)(long *);

static void add(long *count) { __atomic_fetch_add(count, 1, __ATOMIC_SEQ_CST); }

__attribute__((constructor)) static void begin(void) { registered = add; }
