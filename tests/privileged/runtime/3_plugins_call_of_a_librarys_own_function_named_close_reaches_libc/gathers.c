static int closed;

int NAME(int gather) { return ++closed; }
