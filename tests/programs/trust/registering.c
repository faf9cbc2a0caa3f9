/* A marked plugin that gives its program a function of an unknown library which it needs, with no dlsym. */
extern long (*registered)(long);
long loaded_twice(long);

__attribute__((constructor)) static void begin(void) { registered = loaded_twice; }
