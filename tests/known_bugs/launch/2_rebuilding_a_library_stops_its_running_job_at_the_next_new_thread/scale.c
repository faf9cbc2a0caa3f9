int scale(void) { return SCALE; }
