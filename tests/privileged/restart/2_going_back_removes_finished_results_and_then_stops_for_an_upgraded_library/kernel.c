long kernel(long shot) { return shot * VERSION; }
