int NAME(int gather);
int finish_gather(void) { return NAME(77); }
