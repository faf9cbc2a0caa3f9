inline int stencil(int point) { return point + 1; }
bool is_default(int (*chosen)(int));
