int NAME(int track) { return track + 100; }
