static int closed;

int NAME(void) { return ++closed; }
int finish_gather(void) { return NAME(); }
