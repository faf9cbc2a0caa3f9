/* A library whose functions have the names of POSIX's, and a version. */
int pause(void) { return 100; }
int kill(void) { return 20; }
int (*killer)(void) = kill;
int play(void) { return pause() + kill() + killer(); }
