/* Makes a folder for its shot. */
#include <sys/stat.h>

int main(void) { return mkdir("shot", 0777) != 0; }
