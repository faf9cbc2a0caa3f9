"""Runs a command on a terminal, and answers its prompt once."""
import os, pty, select, sys, time

child, terminal = pty.fork()
if not child:
    os.execv(sys.argv[1], sys.argv[1:])
shown, has_typed, end = b"", False, time.time() + 15
while time.time() < end:
    if select.select([terminal], [], [], 0.1)[0]:
        try:
            shown += os.read(terminal, 999)
        except OSError:
            break
    if b"Password:" in shown and not has_typed:
        time.sleep(0.5)
        has_typed = os.write(terminal, b"secret\n")
else:
    os.kill(child, 9)
os.waitpid(child, 0)
print(shown.decode())
sys.exit(2 if not has_typed else b"RIGHT" not in shown)
