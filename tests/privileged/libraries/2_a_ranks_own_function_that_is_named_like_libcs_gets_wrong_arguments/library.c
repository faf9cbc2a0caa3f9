/* A numerical library in ISO C, which reserves neither name. */
double truncate(double x, double step) { return (long)(x / step) * step; }
long splice(long a, long b, long c, long d, long e, long f, long g, long h) { return a + b + c + d + e + f + g + h; }
