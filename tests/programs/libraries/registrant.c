/* A plugin that enters itself in its program's list. */
void add_entry(void);

__attribute__((constructor)) static void construct(void) { add_entry(); }
