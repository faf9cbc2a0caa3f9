"""Imports a library that asks for a variable, and never uses its value."""
import os
import sqlite3
import sys
import time

print("at one", sqlite3.sqlite_version, file=sys.stderr)
while not os.path.exists("one"):
    time.sleep(0.01)
print("done")
