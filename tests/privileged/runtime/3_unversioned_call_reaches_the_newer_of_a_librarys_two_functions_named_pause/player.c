/* Its second release changes a function, and keeps the old one for the programs that have been linked. */
#ifdef SECOND
__attribute__((symver("pause@V1"))) int old(void) { return 1; }
__attribute__((symver("pause@@V2"))) int new(void) { return 2; }
#else
int pause(void) { return 1; }
#endif
